// Package breadcrumb defines the "retrace" member of the W3C tracestate header, which names the caller's host.
//
// The Go library writes the exact form, "1:SPAN:CALL:HOST": the format version, then the parent span ID, the call ID
// and the host key as 16 hexadecimal digits each. Any other value is a hint: the name of the caller's host.
package breadcrumb

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"

	"github.com/dalmora-pay/retrace/internal/model"
)

// TraceStateKey is the key of the tracestate member.
const TraceStateKey = "retrace"

const (
	formatVersion = '1'
	fieldCount    = 3
	fieldBytes    = 1 + 16 // With the leading colon.
	exactBytes    = 1 + fieldCount*fieldBytes
)

// Exact is the breadcrumb of one call. An instrumented intermediary forwards tracestate unchanged under its own span
// ID, so CallID and Caller describe the inbound call only if ParentSpanID equals the span ID in traceparent.
type Exact struct {
	ParentSpanID [8]byte
	CallID       model.CallID
	Caller       model.HostKey
}

// String returns the value of the tracestate member.
func (e Exact) String() string {
	text := append(make([]byte, 0, exactBytes), formatVersion)
	for _, field := range [fieldCount]uint64{binary.BigEndian.Uint64(e.ParentSpanID[:]), uint64(e.CallID), uint64(e.Caller)} {
		var raw [8]byte
		binary.BigEndian.PutUint64(raw[:], field)
		text = hex.AppendEncode(append(text, ':'), raw[:])
	}
	return string(text)
}

// ParseExact parses the value of the tracestate member and reports whether it has the exact form.
func ParseExact(value []byte) (Exact, bool) {
	if len(value) != exactBytes || value[0] != formatVersion {
		return Exact{}, false
	}
	var fields [fieldCount][8]byte
	for index := range fields {
		field := value[1+index*fieldBytes:][:fieldBytes]
		if _, err := hex.Decode(fields[index][:], field[1:]); err != nil || field[0] != ':' {
			return Exact{}, false
		}
	}
	return Exact{
		ParentSpanID: fields[0],
		CallID:       model.CallID(binary.BigEndian.Uint64(fields[1][:])),
		Caller:       model.HostKey(binary.BigEndian.Uint64(fields[2][:])),
	}, true
}

// FindValue returns the first non-empty value of the member in a whole tracestate header, or nil.
func FindValue(traceState []byte) []byte {
	for member := range bytes.SplitSeq(traceState, []byte(",")) {
		if value, found := bytes.CutPrefix(bytes.TrimSpace(member), []byte(TraceStateKey+"=")); found && len(value) > 0 {
			return value
		}
	}
	return nil
}

// FindHost returns the host that a whole tracestate header names in either form, or zero.
func FindHost(traceState []byte) model.HostKey {
	value := FindValue(traceState)
	if value == nil {
		return 0
	}
	if exact, isExact := ParseExact(value); isExact {
		return exact.Caller
	}
	return model.HashHostName(string(value))
}
