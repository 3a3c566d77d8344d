package workload

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"net/netip"
	"slices"
	"strconv"
)

const (
	requestRandomBytes = 23
	uniqueLocalPrefix  = 0xfd
	// pathIDLength is the count of the request's hexadecimal digits that go in url.path. The rest is the request ID.
	pathIDLength = 14
	// stringAttributeOverhead is the encoded size of a string attribute with an empty key and value.
	stringAttributeOverhead = 8
	// maxAttributeBytes bounds an attribute, so that each of its lengths is one byte.
	maxAttributeBytes = 128
)

var externalAddressAttribute = encodeAttribute("server.address", "api.partner.example")

// paddedText is copied as a whole array, which needs no call or loop. What follows it overwrites the padding.
type paddedText struct {
	bytes  [48]byte
	length int
}

func newPaddedText(text string) (padded paddedText) {
	padded.length = copy(padded.bytes[:], text)
	return padded
}

// serviceText holds the constant attribute values of one service.
type serviceText struct {
	name                             string
	addressAttribute, topicAttribute []byte       // The encoded destination of a call and of a message.
	routes                           []paddedText // The 24 route prefixes, each of which an ID follows.
}

func newServiceText(service int) serviceText {
	text := serviceText{name: fmt.Sprintf("service-%d", service)}
	text.addressAttribute = encodeAttribute("server.address", text.name)
	text.topicAttribute = encodeAttribute("messaging.destination.name", text.name)
	for _, resource := range []string{"payments", "refunds", "accounts", "invoices", "disputes", "payouts"} {
		for _, action := range []string{"create", "confirm", "cancel", "status"} {
			text.routes = append(text.routes, newPaddedText(fmt.Sprintf("/%s/%s/%s/", text.name, resource, action)))
		}
	}
	return text
}

func (w *Workload) getServiceText(host int32) *serviceText { return &w.services[w.Hosts[host].Service] }

func encodeAttribute(key, value string) []byte {
	attribute := append([]byte{tagAttribute, byte(6 + len(key) + len(value)), tagKey, byte(len(key))}, key...)
	return append(append(attribute, tagValue, byte(2+len(value)), tagStringValue, byte(len(value))), value...)
}

// The attributes of one set, in their order in a span.
const (
	attributePeerAddress = iota
	attributeQuery
	attributePeerPort
	attributeBodySize
	attributePath
	attributeRequestID
	attributeRoute
	attributeMethod
	attributeStatusCode
	attributeScheme
	attributeCount
)

var attributeKeys = [attributeCount]string{
	"network.peer.address", "url.query", "network.peer.port", "http.request.body.size", "url.path",
	"http.request.header.x-request-id", "http.route", "http.request.method", "http.response.status_code", "url.scheme",
}

// attributeHeaders holds, for each attribute of one set, a string attribute with no value.
type attributeHeaders [attributeCount]paddedText

// getAttributeHeaders gives the keys of each repeated set a suffix, because OTLP requires unique keys.
func (e *SpanEncoder) getAttributeHeaders(set int) *attributeHeaders {
	if set == len(e.attributeHeaders) {
		var headers attributeHeaders
		for index, key := range attributeKeys {
			if set > 0 {
				key += "." + strconv.Itoa(set)
			}
			headers[index] = newPaddedText(string(encodeAttribute(key, "")))
		}
		e.attributeHeaders = append(e.attributeHeaders, headers)
	}
	return &e.attributeHeaders[set]
}

// appendHTTPAttributes appends attributes whose encoded size is payloadBytes, or up to stringAttributeOverhead less.
//
// It is most of the generator's work for large traces. So it writes each set whole into spare capacity, with stores of a
// fixed size, and then shortens the attribute that passes the limit.
func (e *SpanEncoder) appendHTTPAttributes(span []byte, visit *Visit, payloadBytes int, r random) []byte {
	routes := e.workload.getServiceText(visit.Host).routes
	requestRandom := random(binary.LittleEndian.Uint64(visit.TraceID[8:]))
	limit := len(span) + payloadBytes
	span = slices.Grow(span, payloadBytes+setBytes)
	for set := 0; limit-len(span) > stringAttributeOverhead; set++ {
		writer := setWriter{set: (*[setBytes]byte)(span[len(span):cap(span)]), headers: e.getAttributeHeaders(set)}
		writer.writeSet(routes, &requestRandom, &r, limit-len(span))
		if len(span)+writer.length > limit {
			return span[:len(span)+truncateAttributes(writer.set[:], limit-len(span))]
		}
		span = span[:len(span)+writer.length]
	}
	return span
}

// setBytes has room for the attributes of one set and for the padding of the last store.
const setBytes = (attributeCount + 1) * maxAttributeBytes

// setWriter writes one set of attributes.
type setWriter struct {
	set     *[setBytes]byte
	headers *attributeHeaders
	length  int
}

// writeSet may stop once the set is longer than limit.
func (w *setWriter) writeSet(routes []paddedText, requestRandom, r *random, limit int) {
	route := &routes[r.drawIndex(len(routes))]
	// With an IPv4 address, the payload compresses more than the scenario format allows.
	w.finishString(attributePeerAddress, putPeerAddress(w.beginAttribute(attributePeerAddress), r.drawBits(), r.drawBits()))
	if w.length > limit {
		return
	}
	value := w.beginAttribute(attributeQuery)
	copy(value[:], "cursor=")
	putHex((*[16]byte)(value[len("cursor="):]), r.drawBits())
	w.finishString(attributeQuery, len("cursor=")+16)
	w.writeInteger(attributePeerPort, 1024+r.drawIndex(64512))
	w.writeInteger(attributeBodySize, r.drawIndex(1<<24))

	var requestText [2 * (requestRandomBytes + 1)]byte
	for offset := 0; offset < len(requestText); offset += 16 {
		putHex((*[16]byte)(requestText[offset:]), requestRandom.drawBits())
	}
	value = w.beginAttribute(attributePath)
	*(*[len(route.bytes)]byte)(value[:]) = route.bytes
	*(*[16]byte)(value[route.length:]) = [16]byte(requestText[:])
	w.finishString(attributePath, route.length+pathIDLength)
	const requestIDLength = 2*requestRandomBytes - pathIDLength
	*(*[requestIDLength]byte)(w.beginAttribute(attributeRequestID)[:]) = [requestIDLength]byte(requestText[pathIDLength:])
	w.finishString(attributeRequestID, requestIDLength)
	value = w.beginAttribute(attributeRoute)
	*(*[len(route.bytes)]byte)(value[:]) = route.bytes
	w.finishString(attributeRoute, route.length+copy(value[route.length:route.length+4], "{id}"))
	w.finishString(attributeMethod, copy(w.beginAttribute(attributeMethod)[:], "POST"))
	w.writeInteger(attributeStatusCode, 200+r.drawIndex(3))
	w.finishString(attributeScheme, copy(w.beginAttribute(attributeScheme)[:], "https"))
}

// beginAttribute writes the header of an attribute, and returns the space for its string value.
func (w *setWriter) beginAttribute(attribute int) *[maxAttributeBytes / 2]byte {
	header := &w.headers[attribute]
	*(*[len(header.bytes)]byte)(w.set[w.length:]) = header.bytes
	return (*[maxAttributeBytes / 2]byte)(w.set[w.length+header.length:])
}

// finishString sets the three lengths that contain the value.
func (w *setWriter) finishString(attribute, valueLength int) {
	valueStart := w.length + w.headers[attribute].length
	w.set[w.length+1] = byte(valueStart + valueLength - w.length - 2)
	w.set[valueStart-3] = byte(valueLength + 2)
	w.set[valueStart-1] = byte(valueLength)
	w.length = valueStart + valueLength
}

// writeInteger puts the varint where a string has its length.
func (w *setWriter) writeInteger(attribute, value int) {
	w.beginAttribute(attribute)
	varintStart := w.length + w.headers[attribute].length - 1
	varintLength := binary.PutUvarint(w.set[varintStart:], uint64(value))
	w.set[w.length+1] = byte(varintStart + varintLength - w.length - 2)
	w.set[varintStart-2] = byte(varintLength + 1)
	w.set[varintStart-1] = tagIntegerValue
	w.length = varintStart + varintLength
}

// truncateAttributes returns the size of attributes that are longer than limit, after it has shortened the one that passes
// limit. That loses its value and then its key from the end, and an integer becomes an empty string.
func truncateAttributes(attributes []byte, limit int) int {
	start := 0
	for start+2+int(attributes[start+1]) <= limit {
		start += 2 + int(attributes[start+1])
	}
	available := limit - start - stringAttributeOverhead
	if available <= 0 {
		return start
	}
	last := attributes[start:]
	keyLength := min(int(last[3]), available)
	valueLength := available - keyLength
	if last[4+int(last[3])+2] == tagIntegerValue {
		valueLength = 0
	}
	last[1] = byte(6 + keyLength + valueLength)
	last[3] = byte(keyLength)
	copy(last[4+keyLength:], []byte{tagValue, byte(2 + valueLength), tagStringValue, byte(valueLength)})
	return start + stringAttributeOverhead + keyLength + valueLength
}

// encodeHex returns the 8 hexadecimal digits of the little-endian bytes of value, as little-endian text.
func encodeHex(value uint32) uint64 {
	const ones = 0x0101010101010101
	spread := uint64(value)
	spread = (spread | spread<<16) & 0x0000ffff0000ffff
	spread = (spread | spread<<8) & 0x00ff00ff00ff00ff
	nibbles := (spread>>4 | spread<<8) & (0x0f * ones)
	isLetter := (nibbles + 6*ones) >> 4 & ones
	return nibbles + '0'*ones + isLetter*('a'-'0'-10)
}

func putHex(text *[16]byte, value uint64) {
	binary.LittleEndian.PutUint64(text[:], encodeHex(uint32(value)))
	binary.LittleEndian.PutUint64(text[8:], encodeHex(uint32(value>>32)))
}

// putPeerAddress writes the text of the IPv6 address that has uniqueLocalPrefix and then the little-endian bytes of
// first and second, and returns its length.
func putPeerAddress(text *[maxAttributeBytes / 2]byte, first, second uint64) (length int) {
	halves := [2]uint64{first<<8 | uniqueLocalPrefix, second<<8 | first>>56}
	for index := range 4 {
		digits := encodeHex(uint32(halves[index/2] >> (index % 2 * 32)))
		for _, group := range [2]uint32{uint32(digits), uint32(digits >> 32)} {
			zeroCount := bits.TrailingZeros32(group^0x30303030) / 8 // Leading zeros are omitted.
			if zeroCount == 4 {
				return putAddressWithZeroGroup(text, halves)
			}
			binary.LittleEndian.PutUint64(text[length:], (uint64(group)|':'<<32)>>(8*zeroCount))
			length += 5 - zeroCount
		}
	}
	return length - 1
}

func putAddressWithZeroGroup(text *[maxAttributeBytes / 2]byte, halves [2]uint64) int {
	var address [16]byte
	binary.LittleEndian.PutUint64(address[:], halves[0])
	binary.LittleEndian.PutUint64(address[8:], halves[1])
	return len(netip.AddrFrom16(address).AppendTo(text[:0]))
}
