package manifestpb

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
)

var reasons = []model.Reason{
	Reason_REASON_EVICTED:          model.ReasonEvicted,
	Reason_REASON_HISTORY_EXPIRED:  model.ReasonHistoryExpired,
	Reason_REASON_UNREACHABLE:      model.ReasonUnreachable,
	Reason_REASON_BUFFER_LOST:      model.ReasonBufferLost,
	Reason_REASON_SPANS_DROPPED:    model.ReasonSpansDropped,
	Reason_REASON_STILL_RUNNING:    model.ReasonStillRunning,
	Reason_REASON_CALL_UNRESOLVED:  model.ReasonCallUnresolved,
	Reason_REASON_PARENT_NOT_FOUND: model.ReasonParentNotFound,
	Reason_REASON_PIN_CAPACITY:     model.ReasonPinCapacity,
	Reason_REASON_SIZE_LIMIT:       model.ReasonSizeLimit,
	Reason_REASON_NOT_FOUND:        model.ReasonNotFound,
	Reason_REASON_STORAGE_LOST:     model.ReasonStorageLost,
}

// NewReason returns the stored value of reason.
func NewReason(reason model.Reason) Reason { return Reason(max(slices.Index(reasons, reason), 0)) }

// ToModel is the inverse of NewReason.
func (x Reason) ToModel() model.Reason {
	if x < 0 || int(x) >= len(reasons) {
		return ""
	}
	return reasons[x]
}
