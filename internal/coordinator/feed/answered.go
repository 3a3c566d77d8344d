package feed

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// A leader that does not know a host's silence must look up each of its false matches, which are many in a storm. So the record
// bounds the silence that an election causes.
const (
	// stormRecordInterval replaces maxRecordInterval while some keys of the late window are not reserved.
	stormRecordInterval = 3 * time.Second
	// maxInheritedSilence includes the age of the record. The log keeps each key for maxUnwatchedTime after its promised window.
	maxInheritedSilence = maxUnwatchedTime - MaxLag
	maxExceptedHosts    = 64
)

// answerRecord says that some hosts have answered the feed up to Until, and have no recent long silence. They are the registered
// hosts that are neither in ExceptedHosts nor silent in record.Hosts.
type answerRecord struct {
	Until time.Duration `json:"until"`
	// KeySum is the sum of their keys. It differs for a registry that has gained or lost a host since.
	KeySum        uint64   `json:"key_sum,string"`
	ExceptedHosts []string `json:"excepted,omitempty"`
}

// getAnswerRecord returns nil outside a storm, or if it would except more than maxExceptedHosts.
func (t *Tracker) getAnswerRecord(now time.Duration) *answerRecord {
	if t.summary.areAllKeysReserved {
		return nil
	}
	answers := &answerRecord{Until: now}
	for _, host := range t.hosts {
		switch {
		case host == nil || !host.isAwaited:
		case t.MayHaveExpiredMatch(host):
			if answers.ExceptedHosts = append(answers.ExceptedHosts, host.Name); len(answers.ExceptedHosts) > maxExceptedHosts {
				return nil
			}
		default:
			answers.Until = min(answers.Until, max(host.GetAcknowledgedTime(), host.inheritedAnswerTime))
			answers.KeySum += uint64(host.Key)
		}
	}
	return answers
}

// restoreAnswers sets Host.inheritedAnswerTime. It follows the restoration of record.Hosts.
func (t *Tracker) restoreAnswers(answers *answerRecord) {
	if answers == nil {
		return
	}
	hosts := slices.DeleteFunc(slices.Clone(t.hosts), func(host *Host) bool {
		return host == nil || !host.isAwaited || slices.Contains(answers.ExceptedHosts, host.Name)
	})
	var keySum model.HostKey
	for _, host := range hosts {
		keySum += host.Key
	}
	if keySum != model.HostKey(answers.KeySum) {
		return
	}
	for _, host := range hosts {
		host.inheritedAnswerTime = answers.Until
	}
}
