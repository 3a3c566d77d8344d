package wire

import (
	"encoding/binary"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// AppendTriggerRequest appends a TypeTriggerRequest message.
func AppendTriggerRequest(dst []byte, request *model.TriggerRequest) []byte {
	dst, bodyOffset := beginMessage(dst, TypeTriggerRequest)
	dst = append(dst, request.TraceID[:]...)
	dst = binary.AppendUvarint(dst, request.RequestID)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(request.ID))
	dst = codec.AppendBytes(dst, request.Name)
	return endMessage(binary.AppendUvarint(codec.AppendBytes(dst, request.Service), uint64(request.Weight)), bodyOffset)
}

// DecodeTriggerRequest decodes the body of a TypeTriggerRequest message.
func DecodeTriggerRequest(body []byte, request *model.TriggerRequest) error {
	reader := codec.NewReader(body)
	request.TraceID = reader.ReadTraceID()
	request.RequestID = reader.ReadUvarint()
	request.ID = model.TriggerID(reader.ReadFixed64())
	reader.ReadStringInto(&request.Name)
	reader.ReadStringInto(&request.Service)
	request.Weight = reader.ReadUvarint32()
	return finishMessage(&reader)
}

// AppendTriggerResult appends a TypeTriggerResult message.
func AppendTriggerResult(dst []byte, result *model.TriggerResult) []byte {
	dst, bodyOffset := beginMessage(dst, TypeTriggerResult)
	dst = binary.AppendUvarint(dst, result.RequestID)
	return endMessage(append(dst, byte(result.Outcome)), bodyOffset)
}

// DecodeTriggerResult decodes the body of a TypeTriggerResult message.
func DecodeTriggerResult(body []byte, result *model.TriggerResult) error {
	reader := codec.NewReader(body)
	result.RequestID = reader.ReadUvarint()
	result.Outcome = model.Outcome(reader.ReadUint8())
	return finishMessage(&reader)
}
