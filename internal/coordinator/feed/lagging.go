package feed

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// isLagging reports whether the exceptions that include awaited hosts have one for host.
func (t *Tracker) isLagging(host *Host) bool {
	return host.getCursor().drainedUntil < t.GetCurrentTime()
}

// AwaitsOnlyListedHosts reports whether some awaited host has not verified the time up to awaitedEnd and the trigger at fedAt, and
// the exceptions that include awaited hosts list every such host for a trace with these facts. It takes time for each host.
func (t *Tracker) AwaitsOnlyListedHosts(facts *manifest.Facts, awaitedEnd, fedAt time.Duration) (hasListedHost bool) {
	for _, host := range t.hosts {
		if host == nil || !host.isAwaited {
			continue
		}
		if verified := host.getProgress(); verified.VerifiedUntil < awaitedEnd || verified.AcknowledgedAt < fedAt {
			if hasListedHost = t.isLagging(host) && verified.VerifiedUntil < facts.End; !hasListedHost {
				return false
			}
		}
	}
	return hasListedHost
}
