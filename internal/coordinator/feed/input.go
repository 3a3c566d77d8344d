package feed

import (
	"slices"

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

// countUnknownInput returns 1 if a stock SDK on the host may hold a span although the host announces no export wait: it has had no
// span yet, or its lost buffer may have had stock spans. Otherwise it returns 0.
func (r *Registration) countUnknownInput() int {
	if !r.HasLeft && (len(r.Services) == 0 || !r.IsFirstIncarnation && r.Roles&model.RoleUnlinked != 0) {
		return 1
	}
	return 0
}

// HasHostWithUnknownInput reports whether GetExportWait may omit the stock SDK of a new or restarted host.
func (t *Tracker) HasHostWithUnknownInput() bool { return t.unknownInputCount > 0 }
