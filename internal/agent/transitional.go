package agent

import (
	"context"
	"errors"
	"time"
)

// drainingBuffer serves an uplink that does not call DrainInput yet.
type drainingBuffer struct{ *pipeline }

func (b drainingBuffer) Lock(now time.Time) {
	b.DrainInput()
	b.pipeline.Lock(now)
}

func (a *Agent) leaveFleet(ctx context.Context) error {
	if leaver, ok := any(a.uplink).(interface{ Leave(context.Context) error }); ok {
		return leaver.Leave(ctx)
	}
	return errors.ErrUnsupported
}
