package feed

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/settings"
)

// An agent announces up to maxAnnouncedServices names. One of over maxWholeNameBytes may be shortened.
const (
	maxAnnouncedServices = 4096
	maxWholeNameBytes    = 250
)

// mayHaveEdgeService reports whether the host's buffer may have had a span of an edge service. Only a host that answers has
// announced all its services.
func (h *Host) mayHaveEdgeService(declarations *settings.Matcher) bool {
	return !h.IsAnswering() || len(h.ServiceNames) == 0 || len(h.ServiceNames) >= maxAnnouncedServices ||
		slices.ContainsFunc(h.ServiceNames, func(name string) bool {
			return len(name) > maxWholeNameBytes || declarations.IsEdgeService([]byte(name))
		})
}

// unknownInputTTL is the time for which HasHostWithUnknownInput reuses its result while no registration changes.
const unknownInputTTL = time.Second

type unknownInputCache struct {
	hasHost   bool
	expiresAt time.Duration
}

// hasUnknownInput reports whether a stock SDK on the host may hold a span although the host announces no export wait: it has had no
// span yet, or it has lost within the late window a buffer that may have had stock spans.
func (h *Host) hasUnknownInput(now time.Duration) bool {
	mayHaveHadStockSpans := !h.IsFirstIncarnation && h.Roles&model.RoleUnlinked != 0
	return !h.HasLeft && (len(h.Services) == 0 || mayHaveHadStockSpans && (!h.isSynced || now-h.bufferStart < model.LateWindow))
}

// HasHostWithUnknownInput reports whether GetExportWait may omit the stock SDK of a new or restarted host.
func (t *Tracker) HasHostWithUnknownInput() bool {
	if now := t.summary.refreshedAt; now >= t.unknownInput.expiresAt {
		hasHost := slices.ContainsFunc(t.hosts, func(host *Host) bool { return host != nil && host.hasUnknownInput(now) })
		t.unknownInput = unknownInputCache{hasHost, now + unknownInputTTL}
	}
	return t.unknownInput.hasHost
}
