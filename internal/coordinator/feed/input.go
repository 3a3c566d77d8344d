package feed

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/settings"
)

// An agent announces up to maxAnnouncedServices names. One of over maxWholeNameBytes may be shortened.
const (
	maxAnnouncedServices = 4096
	maxWholeNameBytes    = 250
)

// mayHaveEdgeService reports whether the host's buffer may have had a span of an edge service. Only a host that answers, or has
// drained, has announced all its services.
func (h *Host) mayHaveEdgeService(declarations *settings.Matcher) bool {
	return !h.IsAnswering() && !h.isRetired() || len(h.ServiceNames) == 0 || len(h.ServiceNames) >= maxAnnouncedServices ||
		slices.ContainsFunc(h.ServiceNames, func(name string) bool {
			return len(name) > maxWholeNameBytes || declarations.IsEdgeService([]byte(name))
		})
}
