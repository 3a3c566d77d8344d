package wire

import (
	"iter"
	"sync/atomic"
)

// typeNames has the name of each type in metrics. Envelopes count as their messages.
var typeNames = [...]string{
	TypeHello: "hello", TypeRouting: "routing", TypeHeartbeat: "heartbeat", TypeKeepalive: "keepalive",
	TypeTriggerRequest: "trigger_request", TypeTriggerResult: "trigger_result", TypePinRequest: "pin_request", TypeReport: "report",
	TypeRelease: "release", TypeAttach: "attach", TypeClose: "close", TypeFeed: "feed", TypeFeedAck: "feed_ack",
	TypeBatchAck: "batch_ack", TypeGatewayAck: "gateway_ack", TypeProbe: "probe",
}

// Volume is a count of frames or messages, and their size with headers.
type Volume struct{ Count, Bytes uint64 }

type volumeCounter struct{ count, bytes atomic.Uint64 }

func (c *volumeCounter) addVolume(added Volume) {
	c.count.Add(added.Count)
	c.bytes.Add(added.Bytes)
}

func (c *volumeCounter) getVolume() Volume { return Volume{c.count.Load(), c.bytes.Load()} }

// Traffic counts what a set of connections carries. It is thread-safe, and a nil Traffic counts nothing.
type Traffic struct {
	sent, received volumeCounter
	receivedByType [len(typeNames)]volumeCounter
}

func (t *Traffic) countSentFrame(byteCount int) {
	if t != nil {
		t.sent.addVolume(Volume{1, uint64(byteCount)})
	}
}

func (t *Traffic) countReceivedFrame(messages []byte) {
	if t == nil {
		return
	}
	t.received.addVolume(Volume{1, uint64(frameHeaderBytes + len(messages))})
	var volumes [len(typeNames)]Volume // All readers share the atomic counters, so a frame changes each at most once.
	for _, message := range ChannelMessages(messages) {
		if int(message.Type) < len(volumes) {
			volumes[message.Type].Count++
			volumes[message.Type].Bytes += uint64(messageHeaderBytes + len(message.Body))
		}
	}
	for index := range volumes {
		if volumes[index].Count > 0 {
			t.receivedByType[index].addVolume(volumes[index])
		}
	}
}

// GetFrames returns the frames that were sent and received.
func (t *Traffic) GetFrames() (sent, received Volume) {
	return t.sent.getVolume(), t.received.getVolume()
}

// ReceivedMessages iterates over the name and volume of each type that a coordinator has received.
func (t *Traffic) ReceivedMessages() iter.Seq2[string, Volume] {
	return func(yield func(string, Volume) bool) {
		for index, name := range typeNames {
			if volume := t.receivedByType[index].getVolume(); name != "" && volume.Count > 0 && !yield(name, volume) {
				return
			}
		}
	}
}
