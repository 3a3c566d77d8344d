package manifest

import (
	"slices"
	"strings"

	"github.com/dalmora-pay/retrace/internal/model"
)

// permanentSuffix ends the Detail of a permanent gap. Stored data depends on it.
const permanentSuffix = " (from an earlier revision)"

// IsPermanent reports whether every later revision repeats the gap. Each revision derives its other gaps from its records.
func (m Missing) IsPermanent() bool {
	return m.Reason == model.ReasonStorageLost || strings.HasSuffix(m.Detail, permanentSuffix)
}

// MarkPermanent returns a copy of the gap for which IsPermanent is true.
func (m Missing) MarkPermanent() Missing {
	if !m.IsPermanent() {
		m.Detail += permanentSuffix
	}
	return m
}

// ListPermanentGaps returns the gaps that the next revision repeats.
func (m *Manifest) ListPermanentGaps() []Missing {
	return slices.DeleteFunc(slices.Clone(m.Gaps), func(gap Missing) bool { return !gap.IsPermanent() })
}
