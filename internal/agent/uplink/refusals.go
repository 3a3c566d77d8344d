package uplink

import (
	"slices"
	"strings"

	"github.com/dalmora-pay/retrace/internal/model"
)

// Between two feeds, the refusals of further names than maxRefusedNames count as overflowName, unless the settings mute them.
const (
	maxRefusedNames = 32
	overflowName    = "(other)"
)

// CountRefusal counts a trigger that the caller answers with model.OutcomeOverloaded without submitting it.
func (u *Uplink) CountRefusal(name string) {
	u.CountOutcome(model.OutcomeOverloaded)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.addRefusalLocked(name, false)
}

// addRefusalLocked counts a refusal for the ack of the next feed, whose leader adds it to the cluster's status.
func (u *Uplink) addRefusalLocked(name string, isMuted bool) {
	switch index := slices.IndexFunc(u.refusals, func(refusal model.RefusalCount) bool { return refusal.Name == name && refusal.IsMuted == isMuted }); {
	case index >= 0:
		u.refusals[index].Count++
	case len(u.refusals) < maxRefusedNames || name == overflowName || isMuted:
		u.refusals = append(u.refusals, model.RefusalCount{Name: strings.Clone(name), Count: 1, IsMuted: isMuted})
	default:
		u.addRefusalLocked(overflowName, false)
	}
}
