package manifest

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// This file encodes the elements of a manifest. A wall time is stored as its distance from baseUnixMicro.

func appendHost(dst []byte, host *Host, baseUnixMicro int64) []byte {
	isExtended := host.Flags != 0 || host.EvictedSpanCount != 0 || host.AccountedSpanCount != host.SpanCount
	dst = codec.AppendBytes(dst, host.Name)
	dst = binary.AppendVarint(dst, baseUnixMicro-host.PinnedAtUnixMicro)
	dst = binary.LittleEndian.AppendUint32(dst, host.SummaryTag)
	dst = binary.AppendUvarint(dst, uint64(host.VisitCount))
	dst = binary.AppendUvarint(dst, uint64(host.CallCount))
	dst = binary.AppendUvarint(dst, uint64(host.SpanCount)<<1|selectBit(isExtended, 1))
	if isExtended {
		dst = binary.AppendUvarint(dst, uint64(host.Flags))
		dst = binary.AppendUvarint(dst, uint64(host.EvictedSpanCount))
		dst = binary.AppendUvarint(dst, uint64(host.AccountedSpanCount))
	}
	return dst
}

func readHost(reader *codec.Reader, baseUnixMicro int64) Host {
	host := Host{
		Name: reader.ReadString(), PinnedAtUnixMicro: baseUnixMicro - readVarint(reader), SummaryTag: reader.ReadFixed32(),
		VisitCount: reader.ReadUvarint32(), CallCount: reader.ReadUvarint32(),
	}
	packed := reader.ReadUvarint()
	host.SpanCount = uint32(packed >> 1)
	host.AccountedSpanCount = host.SpanCount
	if packed&1 != 0 {
		host.Flags = HostFlags(reader.ReadUvarint32())
		host.EvictedSpanCount = reader.ReadUvarint32()
		host.AccountedSpanCount = reader.ReadUvarint32()
	}
	return host
}

func (m *Manifest) appendTrigger(dst []byte, trigger *model.Trigger, baseUnixMicro int64) []byte {
	hostNumber := 1 + slices.IndexFunc(m.Hosts, func(host Host) bool { return host.Name == trigger.Host })
	dst = codec.AppendBytes(dst, trigger.Name)
	dst = binary.AppendVarint(dst, baseUnixMicro-trigger.AcceptedAtUnixMicro)
	dst = binary.AppendUvarint(dst, uint64(hostNumber)<<1|selectBit(trigger.FromCoordinator, 1))
	if hostNumber == 0 {
		dst = codec.AppendBytes(dst, trigger.Host)
	}
	return dst
}

func (m *Manifest) readTrigger(reader *codec.Reader, baseUnixMicro int64) model.Trigger {
	trigger := model.Trigger{Name: reader.ReadString(), AcceptedAtUnixMicro: baseUnixMicro - readVarint(reader)}
	packed := reader.ReadUvarint()
	trigger.FromCoordinator = packed&1 != 0
	switch hostNumber := packed >> 1; {
	case hostNumber == 0:
		trigger.Host = reader.ReadString()
	case hostNumber <= uint64(len(m.Hosts)):
		trigger.Host = m.Hosts[hostNumber-1].Name
	default:
		reader.Fail()
	}
	return trigger
}

func (m *Manifest) readHostsAndTriggers(reader *codec.Reader, baseUnixMicro int64) {
	m.Hosts = allocateList[Host](reader)
	for index := range m.Hosts {
		m.Hosts[index] = readHost(reader, baseUnixMicro)
	}
	m.Triggers = allocateList[model.Trigger](reader)
	for index := range m.Triggers {
		m.Triggers[index] = m.readTrigger(reader, baseUnixMicro)
	}
}

// readMissing reads the fields that both versions have.
func readMissing(reader *codec.Reader) Missing {
	return Missing{Host: reader.ReadString(), Reason: model.Reason(reader.ReadString()), Confirmed: reader.ReadBool(), Detail: reader.ReadString()}
}

func readWarning(reader *codec.Reader) Warning {
	return Warning{Kind: reader.ReadString(), Host: reader.ReadString(), SpanID: readSpanID(reader)}
}

// readOpenCall reads the fields that both versions have.
func readOpenCall(reader *codec.Reader) (call OpenCall) {
	call.ID, call.Callee = model.CallID(reader.ReadFixed64()), model.HostKey(reader.ReadFixed64())
	call.Caller, call.Visited = model.HostKey(reader.ReadFixed64()), model.HostKey(reader.ReadFixed64())
	call.Flags, call.Recorded = model.CallFlags(reader.ReadUint8()), reader.ReadBool()
	return call
}

func readSpanID(reader *codec.Reader) (id [8]byte) {
	copy(id[:], reader.ReadRaw(len(id)))
	return id
}

func appendHashes[Hash ~uint32](dst []byte, hashes []Hash) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(hashes)))
	for _, hash := range hashes {
		dst = binary.LittleEndian.AppendUint32(dst, uint32(hash))
	}
	return dst
}

func readHashes[Hash ~uint32](reader *codec.Reader) []Hash {
	hashes := allocateList[Hash](reader)
	for index := range hashes {
		hashes[index] = Hash(reader.ReadFixed32())
	}
	return hashes
}

// appendTimes appends each shard time as its difference from the previous one.
func appendTimes(dst []byte, times ...time.Duration) []byte {
	var previous time.Duration
	for _, value := range times {
		dst, previous = binary.AppendVarint(dst, int64(value-previous)), value
	}
	return dst
}

func readTimes(reader *codec.Reader, targets ...*time.Duration) {
	var value time.Duration
	for _, target := range targets {
		value += time.Duration(readVarint(reader))
		*target = value
	}
}

func readVarint(reader *codec.Reader) int64 {
	zigzag := reader.ReadUvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func readList[Element any](reader *codec.Reader, readElement func(*codec.Reader) Element) []Element {
	list := allocateList[Element](reader)
	for index := range list {
		list[index] = readElement(reader)
	}
	return list
}

// allocateList reads an element count and returns a list of that length, or nil if it is zero.
func allocateList[Element any](reader *codec.Reader) []Element {
	count := reader.ReadCount(1)
	if count == 0 {
		return nil
	}
	return make([]Element, count)
}

func selectBit(condition bool, bit uint64) uint64 {
	if condition {
		return bit
	}
	return 0
}
