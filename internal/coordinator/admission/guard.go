package admission

import (
	"sync"
	"time"
)

// Guard gives a Controller its clock and its lock. A replica shares one with each of its terms as leader.
type Guard struct {
	sync.Mutex
	// Controller may be used only while the mutex is held.
	Controller *Controller
	// Limiter is shared by all shards of the node.
	Limiter *Limiter
	epoch   time.Time
}

// NewGuard returns a Guard whose Controller has no history.
func NewGuard(limiter *Limiter) *Guard {
	return &Guard{Controller: NewController(), Limiter: limiter, epoch: time.Now()}
}

// GetTimeAt converts now to the Controller's time.
func (g *Guard) GetTimeAt(now time.Time) time.Duration { return now.Sub(g.epoch) }

// Update runs update with the mutex held.
func (g *Guard) Update(update func(controller *Controller, now time.Duration)) {
	g.Lock()
	defer g.Unlock()
	update(g.Controller, g.GetTimeAt(time.Now()))
}
