package wire

import (
	"encoding/binary"
	"fmt"
	"iter"
)

// envelopeHeaderBytes is the size of the channel ID and the priority that start the body of a TypeEnvelope message.
const envelopeHeaderBytes = 5

// ChannelID identifies one session among those that share a connection. On an agent's connection it stands for a
// coordinator, and on a link for an agent.
type ChannelID uint32

// DirectChannel is between the two ends of the connection. Its messages have no envelope.
const DirectChannel ChannelID = 0

// Channel is the sending side of a session.
type Channel struct {
	Conn *Conn
	ID   ChannelID
}

// Send is Conn.Send on the channel.
func (c Channel) Send(priority Priority, messages []byte) {
	c.Conn.sendOnChannel(c.ID, priority, messages)
}

// Envelope holds whole messages of one channel. A gateway forwards them with Priority.
type Envelope struct {
	Channel  ChannelID
	Priority Priority
	Messages []byte
}

// AppendOnChannel appends the messages that appendMessages appends, in an envelope unless channel is DirectChannel.
func AppendOnChannel(dst []byte, channel ChannelID, priority Priority, appendMessages func(dst []byte) []byte) []byte {
	if channel == DirectChannel {
		return appendMessages(dst)
	}
	dst, bodyOffset := beginMessage(dst, TypeEnvelope)
	dst = append(binary.LittleEndian.AppendUint32(dst, uint32(channel)), byte(priority))
	return endMessage(appendMessages(dst), bodyOffset)
}

// DecodeEnvelope decodes the body of a TypeEnvelope message.
func DecodeEnvelope(body []byte, envelope *Envelope) error {
	if len(body) < envelopeHeaderBytes {
		return fmt.Errorf("envelope has %d bytes, expected at least %d", len(body), envelopeHeaderBytes)
	}
	*envelope = Envelope{ChannelID(binary.LittleEndian.Uint32(body)), Priority(body[4]), body[envelopeHeaderBytes:]}
	if envelope.Channel == DirectChannel || envelope.Priority > Bulk {
		return fmt.Errorf("envelope has invalid channel %d or priority %d", envelope.Channel, envelope.Priority)
	}
	return nil
}

// ChannelMessages iterates over the messages in frame and in its envelopes. It does not range over Messages, because
// nested iterators allocate for each message.
func ChannelMessages(frame []byte) iter.Seq2[ChannelID, Message] {
	return func(yield func(ChannelID, Message) bool) {
		var envelope Envelope
		var message Message
		for rest := frame; len(rest)+len(envelope.Messages) > 0; {
			channel := envelope.Channel
			if len(envelope.Messages) > 0 {
				message, envelope.Messages = cutMessage(envelope.Messages)
			} else if message, rest = cutMessage(rest); message.Type == TypeEnvelope && DecodeEnvelope(message.Body, &envelope) == nil {
				continue
			} else {
				channel, envelope.Messages = DirectChannel, nil
			}
			if !yield(channel, message) {
				return
			}
		}
	}
}
