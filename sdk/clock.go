package sdk

import "time"

// maxAnchorAge bounds the time for which a step of the wall clock goes unnoticed.
const maxAnchorAge = 100 * time.Millisecond

// spanClock gives wall-clock time from one reading of the monotonic clock; time.Now reads both clocks.
type spanClock struct {
	anchor         time.Time
	anchorUnixNano int64
}

// getStartUnixNano may move the anchor.
func (c *spanClock) getStartUnixNano() int64 {
	if age := time.Since(c.anchor); age >= 0 && age < maxAnchorAge {
		return c.anchorUnixNano + int64(age)
	}
	c.anchor = time.Now()
	c.anchorUnixNano = c.anchor.UnixNano()
	return c.anchorUnixNano
}

// getEndUnixNano keeps the anchor, so a span's duration is monotonic.
func (c *spanClock) getEndUnixNano() int64 { return c.anchorUnixNano + int64(time.Since(c.anchor)) }
