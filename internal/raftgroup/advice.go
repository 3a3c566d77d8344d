package raftgroup

import "go.etcd.io/raft/v3"

// adviceTicks exceeds the longest round of the supervisor, which renews an advice that still holds.
const adviceTicks = uint64(3 * requestTimeout / tickInterval)

// recoveryAdvice says why a group may not get a leader without an operator.
type recoveryAdvice struct {
	text       string
	expiryTick uint64
}

func (r *replica) adviseRecovery(cause string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.advice = recoveryAdvice{cause + "; if that is permanent, run `retrace admin force-recovery`", r.tickCount + adviceTicks}
}

func (r *replica) getRecoveryAdviceLocked() string {
	if r.tickCount >= r.advice.expiryTick || r.leaderID != raft.None {
		return ""
	}
	return r.advice.text
}

// isIntact reports whether the replica is still member, with no known loss.
func (r *report) isIntact(member Member) bool {
	return r.ID == member.ID && r.LogState != logStale && r.LogState != logEmpty
}

// isMajorityLost reports whether the voters that are intact or did not answer are no majority.
func (s reportSet) isMajorityLost() bool {
	var lostCount, voterCount int
	for _, member := range s.findNewest().Config.Members {
		if member.Voter {
			if voterCount++; s[member.Name] != nil && !s[member.Name].isIntact(member) {
				lostCount++
			}
		}
	}
	return lostCount > 0 && 2*lostCount >= voterCount
}
