package buffer

import (
	"math"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
)

// shareTimeConstant is longer than the lag of a slow agent, which matches the traces of its late input all at once.
const shareTimeConstant = 3 * time.Second

// pinShare holds exponentially decayed counts of the feed's keys and of the host's matches.
type pinShare struct {
	keyCount, matchCount float32
	decayedAt            summary.Time
}

func (s *pinShare) addKeys(now summary.Time, count int) {
	factor := float32(math.Exp(-time.Duration(now-s.decayedAt).Seconds() / shareTimeConstant.Seconds()))
	s.keyCount, s.matchCount, s.decayedAt = s.keyCount*factor+float32(count), s.matchCount*factor, now
}

// GetPinShare returns model.HostLoad.PinShare.
func (b *Buffer) GetPinShare() float32 {
	return min(b.feed.share.matchCount/max(b.feed.share.keyCount, 1), 1)
}
