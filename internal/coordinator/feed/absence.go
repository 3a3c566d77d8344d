package feed

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// Absence describes an expired host that has returned. It may have served requests whose traces finished without it. An absence
// stays in the record until those traces are checked, so that a new leader repeats the check.
type Absence struct {
	Host       string        `json:"host"`
	LeftAt     time.Duration `json:"left_at"`
	ReturnedAt time.Duration `json:"returned_at"`
	// Position is the position in the feed up to which the host had answered when it left.
	Position uint64 `json:"position"`
}

func (t *Tracker) addAbsence(added Absence) {
	h := &t.history
	if index := h.findAbsence(added.Host); index >= 0 {
		added.LeftAt, added.Position = min(added.LeftAt, h.absences[index].LeftAt), min(added.Position, h.absences[index].Position)
		h.absences = slices.Delete(h.absences, index, index+1)
	}
	h.absences, h.hasChanged = append(h.absences, added), true
	h.addedAbsenceCount, h.repetitions = h.addedAbsenceCount+1, nil
}

// CountAddedAbsences returns the count of the absences that this term has added or extended.
func (t *Tracker) CountAddedAbsences() int { return t.history.addedAbsenceCount }

// CountCheckedAbsences is CountAddedAbsences without those that are still to be checked.
func (t *Tracker) CountCheckedAbsences() int {
	return t.history.addedAbsenceCount - len(t.history.absences)
}

func (h *history) findAbsence(name string) int {
	return slices.IndexFunc(h.absences, func(absence Absence) bool { return absence.Host == name })
}

// restoreAbsences makes each returned host answer the feed of its absence again, because the answers went to the previous leader.
func (t *Tracker) restoreAbsences(absences []Absence) {
	for _, absence := range absences {
		t.addAbsence(absence)
	}
	for _, absence := range t.history.absences {
		host := t.GetHost(absence.Host)
		host.position = min(host.position, absence.Position)
	}
}

// expireAbsences forgets those whose traces have all left the late window.
func (h *history) expireAbsences(now time.Duration) {
	h.absences = slices.DeleteFunc(h.absences, func(absence Absence) bool { return now-absence.ReturnedAt > model.LateWindow })
}

// HasAbsence reports whether the traces of an absence of host are still to be checked.
func (t *Tracker) HasAbsence(host *Host) bool { return t.history.findAbsence(host.Name) >= 0 }

// ListAbsences returns the absences whose hosts have answered the whole feed and reported their coverage in this term.
func (t *Tracker) ListAbsences() []Absence {
	return slices.DeleteFunc(slices.Clone(t.history.absences), func(absence Absence) bool { return !t.GetHost(absence.Host).isSynced })
}

// RemoveAbsences says that the traces of results of ListAbsences are checked.
func (t *Tracker) RemoveAbsences(checked []Absence) {
	h := &t.history
	h.absences = slices.DeleteFunc(h.absences, func(absence Absence) bool { return slices.Contains(checked, absence) })
	if len(checked) > 0 {
		h.hasChanged, h.hasCheckedAbsence = true, true
	}
}

// HasCheckedAbsenceSince reports whether an earlier leader may have checked the traces of an absence after the command with the
// uncorrected shard time committedAt.
func (t *Tracker) HasCheckedAbsenceSince(committedAt time.Duration) bool {
	return t.history.inherited.AbsencesCheckedAt >= committedAt
}

// HasLossDuring reports whether the host of absence cannot account for a period that starts at start, if that is in the absence.
func (t *Tracker) HasLossDuring(absence Absence, start, end time.Duration) bool {
	if start < absence.LeftAt || start > absence.ReturnedAt {
		return false
	}
	host := t.GetHost(absence.Host)
	return host.HistoryStart >= start || slices.ContainsFunc(host.Losses, func(loss loss) bool {
		return (!loss.IsStart || !host.IsFirstIncarnation) && loss.To >= start && loss.From < end
	})
}
