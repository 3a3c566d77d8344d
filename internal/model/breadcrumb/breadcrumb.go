// Package breadcrumb defines the "retrace" member of the W3C tracestate header, which names a call and the caller's
// host. docs/formats/queue.md gives its forms.
package breadcrumb

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// TraceStateKey is the key of the tracestate member.
	TraceStateKey = "retrace"
	// KeptSuffix is what a callee appends to its own copy of a value that it cannot remove from the inbound headers.
	KeptSuffix = ":k"
)

const (
	memberPrefix    = TraceStateKey + "="
	messageSuffix   = ":m"
	unsampledSuffix = ":u"

	// Offsets in "VERSION:SPAN:CALL:HOST".
	spanOffset = 2
	callOffset = spanOffset + 17
	hostOffset = callOffset + 17
)

// Exact is the breadcrumb of one call. An instrumented intermediary forwards tracestate unchanged under its own span
// ID, so the other fields describe the inbound call only if ParentSpanID equals the span ID in traceparent.
type Exact struct {
	ParentSpanID [8]byte
	CallID       model.CallID
	Caller       model.HostKey
	IsMessage    bool
}

// Format returns the value of the tracestate member, which is empty for a nil Key.
func (key *Key) Format(exact Exact) string {
	return string(key.AppendFormat(make([]byte, 0, hostOffset+2*tokenBytes+len(messageSuffix)), exact))
}

// AppendFormat appends the result of Format.
func (key *Key) AppendFormat(text []byte, exact Exact) []byte {
	if key == nil {
		return text
	}
	var call [8]byte
	binary.BigEndian.PutUint64(call[:], uint64(exact.CallID))
	text = append(hex.AppendEncode(append(text, "2:"...), exact.ParentSpanID[:]), ':')
	text = key.AppendToken(append(hex.AppendEncode(text, call[:]), ':'), exact.Caller)
	if exact.IsMessage {
		text = append(text, messageSuffix...)
	}
	return text
}

// FormatWithoutHost returns a version 1 value with a zero host, which needs no Key. Its visit is unlinked, and is the
// callee of the call with this ID if there is one.
func FormatWithoutHost(parentSpanID [8]byte, call model.CallID) string {
	return fmt.Sprintf("1:%x:%016x:%016x", parentSpanID, uint64(call), 0)
}

// Parse reads the value of the tracestate member. It returns the zero Exact for a hint, a malformed value or a
// breadcrumb of another cluster. isVerified is false for version 1, which names no cluster.
func (key *Key) Parse(value []byte) (exact Exact, isVerified bool) {
	var call, host [8]byte
	if !hasExactForm(value) || !decodeID(&exact.ParentSpanID, value[spanOffset:callOffset-1]) || !decodeID(&call, value[callOffset:hostOffset-1]) {
		return Exact{}, false
	}
	exact.CallID = model.CallID(binary.BigEndian.Uint64(call[:]))
	if value[0] == '1' && decodeID(&host, value[hostOffset:]) {
		exact.Caller = model.HostKey(binary.BigEndian.Uint64(host[:]))
		return exact, false
	}
	token := bytes.TrimSuffix(value[hostOffset:], []byte(unsampledSuffix))
	token, exact.IsMessage = bytes.CutSuffix(token, []byte(messageSuffix))
	if exact.Caller = key.DecryptToken(token); value[0] != '2' || exact.Caller == 0 {
		return Exact{}, false
	}
	return exact, true
}

func hasExactForm(value []byte) bool {
	return len(value) > hostOffset && value[spanOffset-1] == ':' && value[callOffset-1] == ':' && value[hostOffset-1] == ':'
}

func decodeID(id *[8]byte, digits []byte) bool {
	if len(digits) != 2*len(id) {
		return false
	}
	value, isValid := codec.ParseHex64((*[16]byte)(digits))
	binary.BigEndian.PutUint64(id[:], value)
	return isValid
}

// ReadVisit returns the visit of a remote parent that sent parentSpanID in traceparent and value, which may be empty, in
// the tracestate member.
func (key *Key) ReadVisit(parentSpanID [8]byte, value []byte) model.Visit {
	value, isKept := bytes.CutSuffix(value, []byte(KeptSuffix))
	exact, isVerified := key.Parse(value)
	switch {
	case exact.CallID == 0 || exact.ParentSpanID != parentSpanID:
		return model.Visit{ParentSpanID: parentSpanID, Flags: model.VisitRemoteParent}
	case !isVerified:
		return model.Visit{CallID: exact.CallID, Caller: exact.Caller, ParentSpanID: parentSpanID, Flags: model.VisitRemoteParent}
	}
	visit := model.Visit{CallID: exact.CallID, Caller: exact.Caller}
	if exact.IsMessage {
		visit.Flags |= model.VisitMessage
	}
	if isKept {
		visit.Flags |= model.VisitKeepsBreadcrumb
	}
	return visit
}

// FindValue returns the first non-empty value of the member in a whole tracestate header, or nil.
func FindValue(traceState []byte) []byte {
	for member := range bytes.SplitSeq(traceState, []byte(",")) {
		if value, found := bytes.CutPrefix(bytes.TrimSpace(member), []byte(memberPrefix)); found && len(value) > 0 {
			return value
		}
	}
	return nil
}

// RemoveMember deletes the member from a whole tracestate header in place, and returns a prefix of traceState.
func RemoveMember(traceState []byte) []byte {
	if !bytes.Contains(traceState, []byte(memberPrefix)) {
		return traceState
	}
	kept := traceState[:0]
	for member := range bytes.SplitAfterSeq(traceState, []byte(",")) {
		if !bytes.HasPrefix(bytes.TrimSpace(member), []byte(memberPrefix)) {
			kept = append(kept, member...)
		}
	}
	return bytes.TrimSuffix(kept, []byte(","))
}

// RemoveFromHeaders deletes the member from HTTP headers or gRPC metadata, in which tracestate has this name. It does
// not write to headers that lack the member.
func RemoveFromHeaders(headers map[string][]string, name string) {
	traceState := strings.Join(headers[name], ",")
	switch kept := RemoveMember([]byte(traceState)); len(kept) {
	case len(traceState):
	case 0:
		delete(headers, name)
	default:
		headers[name] = []string{string(kept)}
	}
}

// IsUnsampled reports whether value is from an earlier library or plug-in, which set the sampled flag of every call, and
// says that its sampler had refused the trace.
func IsUnsampled(value string) bool { return strings.HasSuffix(value, unsampledSuffix) }

// FindCallerSpan returns the span that sent a version 2 value, of any cluster. If the request is unsampled, that is the nearest
// recorded ancestor: a proxy that replaces the parent and passes the value on records nothing, or else it would set the sampled flag.
func FindCallerSpan(value string) (id [8]byte, found bool) {
	text := []byte(value[:min(len(value), hostOffset+1)])
	found = hasExactForm(text) && text[0] == '2' && decodeID(&id, text[spanOffset:callOffset-1])
	return id, found && id != [8]byte{}
}

// FindHost returns the host of this cluster that a whole tracestate header names in any form, or zero.
func (key *Key) FindHost(traceState []byte) model.HostKey {
	value := FindValue(traceState)
	if value != nil && !hasExactForm(value) {
		return model.HashHostName(string(value))
	}
	exact, _ := key.Parse(value)
	return exact.Caller
}
