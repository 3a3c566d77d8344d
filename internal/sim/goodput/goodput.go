// Package goodput searches for the highest trigger rate at which a scenario passes.
package goodput

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/dalmora-pay/retrace/internal/sim/report"
)

// Search doubles or halves the rate until it has a passing and a failing one, and then bisects their ratio.
type Search struct {
	FirstRate float64
	// Precision ends the search once the lowest failing rate exceeds the highest passing one by at most this share.
	Precision float64
	MaxRuns   int
}

// Bounds brackets the highest rate that passes. A field is 0 if no run had that result.
type Bounds struct {
	HighestPassing, LowestFailing float64
}

// FindBounds calls tryRate once for each rate that it tests, and stops at the first error.
func (search Search) FindBounds(tryRate func(rate float64) (passed bool, err error)) (Bounds, error) {
	var bounds Bounds
	rate := search.FirstRate
	for range search.MaxRuns {
		passed, err := tryRate(rate)
		if err != nil {
			return bounds, err
		}
		if passed {
			bounds.HighestPassing, rate = rate, rate*2
		} else {
			bounds.LowestFailing, rate = rate, math.Round(rate/2)
		}
		if bounds.HighestPassing > 0 && bounds.LowestFailing > 0 {
			if bounds.LowestFailing <= bounds.HighestPassing*(1+search.Precision) {
				break
			}
			rate = math.Round(math.Sqrt(bounds.HighestPassing * bounds.LowestFailing))
		}
		if rate <= bounds.HighestPassing || bounds.LowestFailing > 0 && rate >= bounds.LowestFailing {
			break
		}
	}
	return bounds, nil
}

// CheckReport returns an error unless the run passed and each trigger name reached minCompleteRatio. While a host is
// dead, a whole trace with no gap counts as complete.
func CheckReport(built *report.Report, minCompleteRatio float64, requiresSustained bool) error {
	if err := built.CheckPassed(); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(built.Triggers)) {
		trigger := built.Triggers[name]
		if ratio := trigger.GetCountedRatio(); ratio < minCompleteRatio {
			return fmt.Errorf("the complete ratio of %q is %.5f, expected at least %v", name, ratio, minCompleteRatio)
		}
		if requiresSustained && trigger.Verdict != report.VerdictSustained {
			return fmt.Errorf("the rate of %q is %s, expected %s", name, trigger.Verdict, report.VerdictSustained)
		}
	}
	return nil
}
