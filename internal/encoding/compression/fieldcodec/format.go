// Package fieldcodec compresses a sequence of similar protobuf messages, such as the spans of one request, field by
// field. It restores any input byte for byte, valid or not.
//
// Each field belongs to a slot: its tag, or for an OTLP attribute its key and the type of its value. A slot remembers its
// last value and the slot that followed it. A field is coded as the difference from that prediction, so a repeated one
// costs two bits and is found by one comparison. See docs/formats/block.md for the byte layout and
// journal/field-codec.md for the measurements.
package fieldcodec

// MaxBytes limits the total size of the messages in one sequence.
const MaxBytes = 128 << 10

// Kind says what a message is. It selects the fields that are coded as nested messages.
type Kind uint8

// The kinds of message. Each is also the index of the slot that ends such a message.
const (
	KindSpan     Kind = iota // A Span.
	KindResource             // A ResourceSpans without scope_spans.
	KindScope                // A ScopeSpans without spans.
	kindNested
	kindCount
)

// An operation byte describes up to maxRunLength repeated fields, and then one more field.
const (
	opRunMask    = 3
	maxRunLength = opRunMask
	opHasSlot    = 1 << 2 // The slot is not the predicted one.
	opHasBase    = 1 << 3 // The base is an earlier value other than the slot's last.
	opHasPrefix  = 1 << 4 // The value starts like the base.
	opHasSuffix  = 1 << 5 // The value ends like the slot's last.

	// The upper bits say how the rest of the value is coded.
	opBodyMask     = 3 << 6
	bodyNone       = 0 << 6 // With no prefix and no suffix, the value is the base.
	bodySameLength = 1 << 6 // Raw bytes that give the value the length of the base. For shapeTime, a difference.
	bodyRaw        = 2 << 6
	bodyPacked     = 3 << 6
)

// shape says which bytes of a field are its value.
type shape uint8

const (
	shapeRaw                shape = iota // The bytes after the first.
	shapeTime                            // The same for a fixed64, which in OTLP is a timestamp.
	shapeDelimited                       // The content.
	shapeNested                          // None. The fields of the content follow, up to the slot kindNested.
	shapeRawAttribute                    // The bytes after the first of the AnyValue.
	shapeDelimitedAttribute              // The content of the AnyValue's field.
	shapeEnd                             // None. The slot ends a message.
)

// Protobuf wire types, and the tags that the codec knows.
const (
	wireTypeMask  = 7
	wireVarint    = 0
	wireFixed64   = 1
	wireDelimited = 2
	wireFixed32   = 5

	tagKey       = 1<<3 | wireDelimited
	tagValue     = 2<<3 | wireDelimited
	tagResource  = 1<<3 | wireDelimited
	tagSpanID    = 2<<3 | wireDelimited
	tagAttribute = 9<<3 | wireDelimited
	tagEvent     = 11<<3 | wireDelimited
	tagLink      = 13<<3 | wireDelimited
	tagString    = 1<<3 | wireDelimited
	tagInteger   = 3<<3 | wireVarint
)

// layout identifies a slot, together with the key of an attribute.
type layout struct {
	shape    shape
	tag      byte
	valueTag byte // The first byte of an attribute's AnyValue.
}

func (l layout) hasKey() bool {
	return l.shape == shapeRawAttribute || l.shape == shapeDelimitedAttribute
}

// initialLayouts lists the slots with which a sequence starts: one for each Kind, and the usual fields of a Span. Each of
// those predicts the next.
var initialLayouts = [...]layout{
	{shape: shapeEnd}, {shape: shapeEnd}, {shape: shapeEnd}, {shape: shapeEnd},
	{shapeDelimited, 1<<3 | wireDelimited, 0}, {shapeDelimited, tagSpanID, 0}, {shapeDelimited, 4<<3 | wireDelimited, 0},
	{shapeDelimited, 5<<3 | wireDelimited, 0}, {shapeRaw, 6<<3 | wireVarint, 0},
	{shapeTime, 7<<3 | wireFixed64, 0}, {shapeTime, 8<<3 | wireFixed64, 0}, {shapeNested, tagResource, 0},
}

// initialSuccessors holds the predictions of initialLayouts. A sequence starts after the slot KindSpan.
var initialSuccessors = [len(initialLayouts)]uint32{11, 2, 4, 1, 5, 6, 7, 8, 9, 10, 0, 3}

// commonLayouts are the layouts of new slots that have a short code.
var commonLayouts = [...]layout{
	{shapeDelimitedAttribute, tagAttribute, tagString}, {shapeRawAttribute, tagAttribute, tagInteger},
	{shapeDelimitedAttribute, 1<<3 | wireDelimited, tagString},
}

// A slot code is an index of commonLayouts or codeNewLayout for a new slot, or else firstSlotCode plus the slot's index.
const (
	codeNewLayout = len(commonLayouts)
	firstSlotCode = codeNewLayout + 1
)

// minBaseBytes is the least length of a numbered value.
const minBaseBytes = 4

// isBase reports whether a value that is not a copy of its base is numbered, so that it can be the base of another.
func (l layout) isBase(valueBytes int) bool {
	return valueBytes >= minBaseBytes && l.tag != tagSpanID && (l.shape == shapeDelimited || l.shape == shapeDelimitedAttribute)
}
