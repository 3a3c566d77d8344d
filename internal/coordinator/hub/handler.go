package hub

import (
	"fmt"

	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// Message is a message for a shard. Body aliases a frame that is never reused. The Session of a gateway's ack has only a GatewayID.
type Message struct {
	wire.Message
	Session *Session
}

// Handler receives events on the goroutine of each connection. Its methods must not block.
type Handler interface {
	// HandleHello is called for each announcement.
	HandleHello(host *Host)
	// HandleSession is called when a session opens or ends, before the hub discards any message of the host's previous
	// session. It must not call the Hub.
	HandleSession(session *Session, isOpen bool)
	// HandleShardMessages gets one frame's trigger requests, reports and feed acks for one shard.
	// The slice is reused after the call.
	HandleShardMessages(shard int, messages []Message)
}

// shardBatch groups the messages of one frame by shard.
type shardBatch struct {
	byShard    [][]Message
	usedShards []int
}

func (b *shardBatch) addMessage(shard int, message Message) error {
	if shard >= len(b.byShard) {
		return fmt.Errorf("shard %d is not below the shard count %d", shard, len(b.byShard))
	}
	if len(b.byShard[shard]) == 0 {
		b.usedShards = append(b.usedShards, shard)
	}
	b.byShard[shard] = append(b.byShard[shard], message)
	return nil
}

func (b *shardBatch) deliverMessages(handler Handler) {
	for _, shard := range b.usedShards {
		handler.HandleShardMessages(shard, b.byShard[shard])
		clear(b.byShard[shard])
		b.byShard[shard] = b.byShard[shard][:0]
	}
	b.usedShards = b.usedShards[:0]
}
