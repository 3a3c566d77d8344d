package fieldcodec

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
)

// extent is a range of Decoder.data or Encoder.data.
type extent struct{ start, end uint32 }

func (e extent) getLength() uint32 { return e.end - e.start }

func (e extent) getSize() int { return int(e.end - e.start) }

type decoderSlot struct {
	layout
	next       uint32
	fieldStart uint32 // The slot's last field ends with value. It has none while value.end is zero.
	value      extent
	key        extent // In Decoder.keys.
}

func (slot *decoderSlot) moveField(shift uint32) {
	slot.fieldStart, slot.value = slot.fieldStart+shift, extent{slot.value.start + shift, slot.value.end + shift}
}

// Decoder decodes one sequence at a time. Reset must precede each. It is not safe for concurrent use.
type Decoder struct {
	// data holds the messages so far. The content of a nested message is decoded before its length is known, so one byte is
	// reserved for that, and a longer length moves the content and the extents in it.
	data     []byte
	keys     []byte
	slots    []decoderSlot
	values   []extent
	previous uint32
	lastTime uint64
	body     [maxPackedBytes]byte
	// nestedStart is the offset of the content of the open nested message, or zero.
	nestedStart uint32
}

// Reset starts a sequence.
func (d *Decoder) Reset() {
	*d = Decoder{data: d.data[:0], keys: d.keys[:0], slots: d.slots[:0], values: d.values[:0]}
	for index, initial := range initialLayouts {
		d.slots = append(d.slots, decoderSlot{layout: initial, next: initialSuccessors[index]})
	}
}

// ReadMessage returns the sequence's next message, which is valid until Reset. Malformed input, or a sequence of more than
// MaxBytes, makes reader fail.
func (d *Decoder) ReadMessage(reader *codec.Reader) (kind Kind, message []byte) {
	for start := len(d.data); reader.HasMore() && len(d.data) <= MaxBytes; {
		operation := reader.ReadUint8()
		for range operation & opRunMask {
			d.previous = d.slots[d.previous].next
			d.repeatField(reader)
		}
		if operation&opHasSlot != 0 {
			index := d.readSlot(reader)
			d.slots[d.previous].next = index
		}
		switch d.previous = d.slots[d.previous].next; {
		case d.previous < uint32(kindNested) && d.nestedStart == 0 && len(d.data) <= MaxBytes:
			return Kind(d.previous), d.data[start:len(d.data):len(d.data)]
		case operation&^(opRunMask|opHasSlot) == bodyNone:
			d.repeatField(reader)
		default:
			d.readValue(reader, operation)
		}
	}
	reader.Fail()
	return 0, nil
}

func (d *Decoder) readSlot(reader *codec.Reader) (index uint32) {
	var added decoderSlot
	switch code := int(reader.ReadUvarint32()); {
	case code < codeNewLayout:
		added.layout = commonLayouts[code]
	case code == codeNewLayout:
		added.layout = layout{shape(reader.ReadUint8()), reader.ReadUint8(), reader.ReadUint8()}
	case code-firstSlotCode < len(d.slots):
		return uint32(code - firstSlotCode)
	default:
		added.shape = shapeEnd
	}
	if added.shape >= shapeEnd {
		reader.Fail()
		return 0
	}
	if added.hasKey() {
		added.key.start = uint32(len(d.keys))
		d.keys = appendDecodedKey(d.keys, reader)
		added.key.end = uint32(len(d.keys))
	}
	d.slots = append(d.slots, added)
	return uint32(len(d.slots) - 1)
}

// repeatField appends the last field of the current slot again, or starts or ends a nested message.
func (d *Decoder) repeatField(reader *codec.Reader) {
	switch slot := &d.slots[d.previous]; {
	case slot.value.end != 0:
		d.data = append(d.data, d.data[slot.fieldStart:slot.value.end]...)
	case slot.shape == shapeNested && d.nestedStart == 0:
		d.data = append(d.data, slot.tag, 0)
		d.nestedStart = uint32(len(d.data))
	case d.previous == uint32(kindNested) && d.nestedStart != 0:
		d.closeNestedMessage()
	case slot.shape == shapeNested || slot.shape == shapeEnd:
		reader.Fail()
	default:
		d.appendHeader(slot, 0)
	}
}

func (d *Decoder) closeNestedMessage() {
	start := d.nestedStart
	length := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen32), uint64(len(d.data))-uint64(start))
	if d.data[start-1], d.nestedStart = length[0], 0; len(length) == 1 {
		return
	}
	d.data = slices.Insert(d.data, int(start), length[1:]...)
	shift := uint32(len(length) - 1)
	for index := range d.slots {
		if slot := &d.slots[index]; slot.fieldStart >= start {
			slot.moveField(shift)
		}
	}
	for index := len(d.values) - 1; index >= 0 && d.values[index].start >= start; index-- {
		d.values[index] = extent{d.values[index].start + shift, d.values[index].end + shift}
	}
}

func (d *Decoder) readValue(reader *codec.Reader, operation byte) {
	slot := &d.slots[d.previous]
	base, last, prefixBytes, suffixBytes := slot.value, slot.value, 0, 0
	if operation&opHasBase != 0 {
		index := len(d.values) - 1 - int(reader.ReadUvarint32())
		if index < 0 {
			reader.Fail()
			return
		}
		base = d.values[index]
	}
	isCopy := operation&(opHasPrefix|opHasSuffix|opBodyMask) == bodyNone
	if isCopy {
		prefixBytes = base.getSize()
	} else if operation&opHasPrefix != 0 {
		prefixBytes = int(reader.ReadUvarint32())
	}
	if operation&opHasSuffix != 0 {
		suffixBytes = int(reader.ReadUvarint32())
	}
	if prefixBytes > base.getSize() || suffixBytes > last.getSize() || slot.shape == shapeNested || slot.shape == shapeEnd {
		reader.Fail()
		return
	}
	var body []byte
	switch operation & opBodyMask {
	case bodySameLength:
		if slot.shape == shapeTime {
			d.lastTime += uint64(protowire.DecodeZigZag(reader.ReadUvarint()))
			body = binary.LittleEndian.AppendUint64(d.body[:0], d.lastTime)
		} else {
			body = reader.ReadRaw(max(base.getSize()-prefixBytes-suffixBytes, 0))
		}
	case bodyRaw:
		body = reader.ReadBytes()
	case bodyPacked:
		body = d.body[:unpackText(&d.body, reader)]
	}
	if valueBytes := prefixBytes + len(body) + suffixBytes; base == last && valueBytes == last.getSize() && last.end != 0 {
		shift := uint32(len(d.data)) - slot.fieldStart
		d.data = append(d.data, d.data[slot.fieldStart:int(last.start)+prefixBytes]...)
		slot.moveField(shift)
	} else {
		d.appendHeader(slot, valueBytes)
		d.data = append(d.data, d.data[base.start:][:prefixBytes]...)
	}
	if d.data = append(d.data, body...); suffixBytes > 0 {
		d.data = append(d.data, d.data[int(last.end)-suffixBytes:last.end]...)
	}
	if !isCopy && slot.isBase(slot.value.getSize()) {
		d.values = append(d.values, slot.value)
	}
}

// appendHeader appends the bytes of a field that precede its value, and makes it the slot's last field.
func (d *Decoder) appendHeader(slot *decoderSlot, valueBytes int) {
	data, start := d.data, uint32(len(d.data))
	switch {
	case slot.value.end != 0 && slot.value.getSize() == valueBytes:
		data = append(data, data[slot.fieldStart:slot.value.start]...)
	case slot.shape == shapeDelimited:
		data = binary.AppendUvarint(append(data, slot.tag), uint64(valueBytes))
	case slot.hasKey():
		key, anyValueBytes := d.keys[slot.key.start:slot.key.end], 1+valueBytes
		if slot.shape == shapeDelimitedAttribute {
			anyValueBytes = 1 + protowire.SizeBytes(valueBytes)
		}
		data = binary.AppendUvarint(append(data, slot.tag), uint64(2+protowire.SizeBytes(len(key))+protowire.SizeBytes(anyValueBytes)))
		data = binary.AppendUvarint(append(codec.AppendBytes(append(data, tagKey), key), tagValue), uint64(anyValueBytes))
		if data = append(data, slot.valueTag); slot.shape == shapeDelimitedAttribute {
			data = binary.AppendUvarint(data, uint64(valueBytes))
		}
	default:
		data = append(data, slot.tag)
	}
	d.data, slot.fieldStart, slot.value = data, start, extent{uint32(len(data)), uint32(len(data) + valueBytes)}
}
