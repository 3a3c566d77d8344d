package admission

import (
	"math"
	"time"
)

const (
	// maxChildren bounds the names, and the services of each name. Further keys share one entry.
	maxChildren   = 1024
	decayInterval = 250 * time.Millisecond
	usageHalfLife = 4 * time.Second
	// minRetainedUsage is the usage below which an entry is removed.
	minRetainedUsage = 0.1
)

// share is the exponentially decayed count of admitted triggers of a name or a service.
type share struct {
	usage         float64
	children      map[string]*share
	maxChildUsage float64

	pressure       float64
	pressureExpiry time.Duration
	grant          grantState
}

func (s *share) getChild(key string) *share {
	if child := s.children[key]; child != nil {
		return child
	}
	if len(s.children) >= maxChildren && key != "" {
		return s.getChild("")
	}
	if s.children == nil {
		s.children = map[string]*share{}
	}
	child := &share{}
	s.children[key] = child
	return child
}

// getRelativeUsage returns 1 for the heaviest child and 0 for one that has not been admitted recently.
func (s *share) getRelativeUsage(child *share) float64 { return child.usage / max(s.maxChildUsage, 1) }

func (s *share) chargeChild(child *share) {
	child.usage++
	s.maxChildUsage = max(s.maxChildUsage, child.usage)
}

func (s *share) decay(factor float64) {
	s.usage *= factor
	s.maxChildUsage *= factor
	for key, child := range s.children {
		if child.decay(factor); child.usage < minRetainedUsage {
			delete(s.children, key)
		}
	}
}

// shareTable is the root share, whose children are trigger names.
type shareTable struct {
	share
	decayedAt time.Duration
}

func (t *shareTable) decayUntil(now time.Duration) {
	if elapsed := now - t.decayedAt; elapsed >= decayInterval {
		t.decayedAt = now
		t.decay(math.Exp2(-elapsed.Seconds() / usageHalfLife.Seconds()))
	}
}
