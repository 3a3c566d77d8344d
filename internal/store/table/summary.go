package table

import (
	"encoding/binary"

	"github.com/dalmora-pay/retrace/internal/model"
)

// Summary has the longest duration of a table for each status and loss: the highest value of the filter column, with all flags set. It
// is zero for a combination that no row has.
type Summary [1 << durationShift]uint64

// Summarize reads the filter column.
func (r *Reader) Summarize() (summary Summary, err error) {
	const flagMask = 1<<durationShift - 1
	filters, err := r.readTransientSection(sectionFilters)
	for ; len(filters) > 0; filters = filters[filterBytes:] {
		filter := binary.LittleEndian.Uint64(filters)
		summary[filter&flagMask] = max(summary[filter&flagMask], filter|flagMask)
	}
	return summary, err
}

// MayMatch reports false if no row has the query's status, loss and least duration.
func (s *Summary) MayMatch(query *model.Query) bool {
	condition := compileFilter(query)
	for flags, highest := range s {
		if highest > condition.minimum && uint64(flags)&condition.mask == condition.expected {
			return true
		}
	}
	return false
}

// ReadsFilters reports whether ForEachMatch needs the filter column for query.
func ReadsFilters(query *model.Query) bool { return hasFilter(query) || query.SlowestFirst }
