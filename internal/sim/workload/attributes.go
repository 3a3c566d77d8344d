package workload

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/netip"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	requestRandomBytes = 23
	spanRandomBytes    = 8
	uniqueLocalPrefix  = 0xfd
	// pathIDLength is the count of the request's hexadecimal digits that go in url.path. The rest is the request ID.
	pathIDLength = 14
	// stringAttributeOverhead is the encoded size of a string attribute with an empty key and value.
	stringAttributeOverhead = 8
)

var externalAddressAttribute = encodeAttribute("server.address", "api.partner.example")

// serviceText holds the constant attribute values of one service.
type serviceText struct {
	name                             string
	addressAttribute, topicAttribute []byte   // The encoded destination of a call and of a message.
	routes                           []string // The 24 route prefixes, each of which an ID follows.
}

func newServiceText(service int) serviceText {
	text := serviceText{name: fmt.Sprintf("service-%d", service)}
	text.addressAttribute = encodeAttribute("server.address", text.name)
	text.topicAttribute = encodeAttribute("messaging.destination.name", text.name)
	for _, resource := range []string{"payments", "refunds", "accounts", "invoices", "disputes", "payouts"} {
		for _, action := range []string{"create", "confirm", "cancel", "status"} {
			text.routes = append(text.routes, fmt.Sprintf("/%s/%s/%s/", text.name, resource, action))
		}
	}
	return text
}

func (w *Workload) getServiceText(host int32) *serviceText { return &w.services[w.Hosts[host].Service] }

func encodeAttribute(key, value string) []byte {
	writer := attributeWriter{limit: stringAttributeOverhead + len(key) + len(value)}
	return writer.appendString(nil, key, []byte(value))
}

// appendHTTPAttributes appends attributes whose encoded size is payloadBytes, or up to stringAttributeOverhead less.
func (w *Workload) appendHTTPAttributes(span []byte, visit *Visit, payloadBytes int, r random) []byte {
	service := w.getServiceText(visit.Host)
	requestRandom := random(binary.LittleEndian.Uint64(visit.TraceID[8:]))
	var raw [requestRandomBytes + 8]byte
	var requestText [2 * requestRandomBytes]byte
	value := make([]byte, 0, 64)
	writer := attributeWriter{limit: len(span) + payloadBytes}
	for set := int64(1); writer.limit-len(span) > stringAttributeOverhead; set++ {
		hex.Encode(requestText[:], requestRandom.appendBytes(raw[:0], requestRandomBytes))
		route := service.routes[r.drawIndex(len(service.routes))]
		// With an IPv4 address, the payload compresses more than the scenario format allows.
		peerAddress := netip.AddrFrom16([16]byte(r.appendBytes(append(raw[:0], uniqueLocalPrefix), 15)))

		span = writer.appendString(span, "network.peer.address", peerAddress.AppendTo(value))
		span = writer.appendString(span, "url.query", hex.AppendEncode(append(value, "cursor="...), r.appendBytes(raw[:0], spanRandomBytes)))
		span = writer.appendInteger(span, "network.peer.port", 1024+r.drawIndex(64512))
		span = writer.appendInteger(span, "http.request.body.size", r.drawIndex(1<<24))
		span = writer.appendString(span, "url.path", append(append(value, route...), requestText[:pathIDLength]...))
		span = writer.appendString(span, "http.request.header.x-request-id", requestText[pathIDLength:])
		span = writer.appendString(span, "http.route", append(append(value, route...), "{id}"...))
		span = writer.appendString(span, "http.request.method", append(value, "POST"...))
		span = writer.appendInteger(span, "http.response.status_code", 200+r.drawIndex(3))
		span = writer.appendString(span, "url.scheme", append(value, "https"...))
		writer.suffixLength = len(strconv.AppendInt(append(writer.suffix[:0], '.'), set, 10))
	}
	return span
}

// attributeWriter appends attributes of under 128 bytes, so each length is one byte. It truncates the attribute that
// would make the span longer than limit.
type attributeWriter struct {
	limit int
	// suffix keeps the keys of a repeated set unique, as OTLP requires.
	suffix       [8]byte
	suffixLength int
}

func (writer *attributeWriter) appendString(span []byte, key string, value []byte) []byte {
	available := writer.limit - len(span) - stringAttributeOverhead
	if available <= 0 {
		return span
	}
	keyLength := min(len(key)+writer.suffixLength, available)
	value = value[:min(len(value), available-keyLength)]
	span = writer.appendHeader(span, key, keyLength, 2+len(value))
	return append(append(span, tagStringValue, byte(len(value))), value...)
}

func (writer *attributeWriter) appendInteger(span []byte, key string, value int) []byte {
	keyLength, varintSize := len(key)+writer.suffixLength, protowire.SizeVarint(uint64(value))
	if len(span)+stringAttributeOverhead-1+keyLength+varintSize > writer.limit {
		return writer.appendString(span, key, nil)
	}
	span = writer.appendHeader(span, key, keyLength, 1+varintSize)
	return binary.AppendUvarint(append(span, tagIntegerValue), uint64(value))
}

// appendHeader appends all of an attribute but the content of its AnyValue message.
func (writer *attributeWriter) appendHeader(span []byte, key string, keyLength, valueSize int) []byte {
	span = append(span, tagAttribute, byte(4+keyLength+valueSize), tagKey, byte(keyLength))
	keyEnd := len(span) + keyLength
	span = append(span, key...)
	if writer.suffixLength > 0 {
		span = append(span, writer.suffix[:writer.suffixLength]...)
	}
	return append(span[:keyEnd], tagValue, byte(valueSize))
}
