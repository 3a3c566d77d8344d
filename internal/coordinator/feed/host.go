package feed

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

// Registration is what the host registry says about a host.
type Registration struct {
	Name      string
	Addresses []model.HostKey
	Services  []manifest.ServiceKey
	Roles     model.HostRoles
	// IsFirstIncarnation says that the start of the host's buffer lost no earlier one.
	IsFirstIncarnation bool
	// HasLeft says that the host belonged to the fleet only until LeftAt. With IsExpired it left by falling silent.
	HasLeft, IsExpired bool
	LeftAt             time.Duration
}

// Host is the leader's view of one host.
type Host struct {
	Registration
	Key model.HostKey
	// SessionCount increases when messages to or from the host may have been lost.
	SessionCount uint32

	// isInherited says that the host was registered at the election, so stored traces may list it as unreachable.
	isInherited bool
	// dueSince is the time of the oldest batch that the host has not answered, or manifest.MaxTime.
	dueSince time.Duration
	// The state at the tracker's last refresh.
	isAwaited, isResponsive bool
	lag, laggedAt           time.Duration

	stream
	progress
	watchStart   time.Duration // The host watches the triggers from then on.
	historyStart time.Duration // The host has a record or a fingerprint of every trace from then on.
	bufferStart  time.Duration
	losses       []loss
}

// stream is the state of the exchange with one incarnation of a host.
type stream struct {
	incarnation uint64
	hasAnswered bool
	position    uint64 // The leader has received the host's answer for every trigger up to here.
	ackNumber   uint64
	updateCount uint32 // Since the last ack.
	isInSync    bool   // No message from the host has been lost since its last resync.
	// replayDeadline is the time at which the replay from replayFrom counts as lost.
	replayDeadline time.Duration
	replayFrom     uint64
}

// progress says how far a host, or the slowest of several, has checked the feed.
type progress struct {
	acknowledgedAt time.Duration // For the triggers up to this time,
	verifiedUntil  time.Duration // it has reported every span that ended up to this time.
}

func (p *progress) includeHost(other progress) {
	p.acknowledgedAt, p.verifiedUntil = min(p.acknowledgedAt, other.acknowledgedAt), min(p.verifiedUntil, other.verifiedUntil)
}

type loss struct {
	from, to time.Duration
	reason   model.Reason
	isStart  bool // The interval precedes the host's buffer.
}

func newHost(name string, now time.Duration) *Host {
	const never = -manifest.MaxTime
	return &Host{
		Registration: Registration{Name: name}, Key: model.HashHostName(name),
		dueSince: now, isAwaited: true, isResponsive: true, laggedAt: never,
		progress: progress{never, never}, watchStart: never, historyStart: never,
	}
}

// IsAwaited reports whether traces wait for the host: it has answered the feed within MaxLag.
func (h *Host) IsAwaited() bool { return h.isAwaited }

// IsAnswering is IsAwaited, but false until the host's first ack in this term.
func (h *Host) IsAnswering() bool { return h.isAwaited && h.hasAnswered }

// IsResponsive reports whether the host answers about as fast as the rest of the fleet.
func (h *Host) IsResponsive() bool { return h.isResponsive }

// GetLag returns the age of the oldest batch that the host has not answered.
func (h *Host) GetLag() time.Duration { return h.lag }

// GetAcknowledgedTime returns the time of the latest batch for which the host's answer is whole.
func (h *Host) GetAcknowledgedTime() time.Duration { return h.acknowledgedAt }

// GetBufferStart returns the time at which the host created its buffer, or zero if that is unknown.
func (h *Host) GetBufferStart() time.Duration { return h.bufferStart }

// GetLagTime returns the last time at which the host was not responsive.
func (h *Host) GetLagTime() time.Duration { return h.laggedAt }

// recordCoverage converts the ages of an ack, which the host read between ack.Time and now, to the widest intervals.
// The host's buffer counts as started no earlier than minBufferStart.
func (h *Host) recordCoverage(now, minBufferStart time.Duration, ack *model.FeedAck) {
	h.watchStart, h.historyStart, h.losses = now-ack.WatchAge, now-ack.Coverage.HistoryAge, h.losses[:0]
	for _, interval := range ack.Coverage.Losses {
		added := loss{from: ack.Time - interval.StartAge, to: now - interval.EndAge, reason: interval.Reason}
		if added.isStart = interval.Reason == model.ReasonBufferLost && interval.StartAge >= model.UnlimitedAge; added.isStart {
			h.bufferStart, added.to = added.to, max(added.to, minBufferStart)
		}
		h.losses = append(h.losses, added)
	}
}

func (h *Host) getRoles() model.HostRoles {
	if len(h.Services) > 0 {
		return h.Roles | model.RoleService
	}
	return h.Roles
}

// appendExceptions appends the host's exceptions that last until since or later. The time that an awaited host has not
// verified yet is one only if includeAwaited is set.
func (h *Host) appendExceptions(dst []manifest.Exception, since time.Duration, includeAwaited bool) []manifest.Exception {
	add := func(reason model.Reason, from, to, acknowledgedAt time.Duration) {
		if to >= since {
			dst = append(dst, manifest.Exception{
				Host: h.Name, Reason: reason, Roles: h.getRoles(), Services: h.Services, From: from, To: to, AcknowledgedAt: acknowledgedAt,
			})
		}
	}
	switch {
	case h.HasLeft && h.verifiedUntil >= h.LeftAt:
		add(model.ReasonUnreachable, manifest.MaxTime, h.LeftAt, h.acknowledgedAt)
	case h.HasLeft:
		add(model.ReasonUnreachable, h.verifiedUntil, h.LeftAt, h.acknowledgedAt)
	case !h.isAwaited || includeAwaited:
		add(model.ReasonUnreachable, h.verifiedUntil, manifest.MaxTime, h.acknowledgedAt)
	}
	if h.IsExpired && len(h.Services) > 0 {
		add(model.ReasonUnreachable, h.verifiedUntil, manifest.MaxTime, h.acknowledgedAt)
		dst[len(dst)-1].Roles, dst[len(dst)-1].Services = model.RoleFormerService, nil
	}
	for _, loss := range h.losses {
		if !loss.isStart || !h.IsFirstIncarnation {
			if add(loss.reason, loss.from, loss.to, manifest.MaxTime); loss.isStart && loss.to >= since {
				dst[len(dst)-1].Roles |= model.RoleFormerService // The lost buffer may have had a service that was not yet registered.
			}
		}
	}
	add(model.ReasonHistoryExpired, -manifest.MaxTime, h.historyStart, manifest.MaxTime)
	return dst
}
