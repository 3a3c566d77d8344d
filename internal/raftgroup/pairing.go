package raftgroup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/dalmora-pay/retrace/internal/system/durable"
)

// pairing lets one of three replicas reboot while another is down (journal/replica-rejoin.md).
//
// A replica that reaches only one peer makes it its partner, and then accepts Raft messages from no other replica. Every
// later commit or election in which it takes part includes the partner. If it loses its mark, the partner's log therefore
// bounds what it may have promised. The partner keeps that knowledge, the witness, in memory only.
//
// Invariant: a replica accepts messages from a third replica only while no peer holds a valid witness of it.
type pairing struct {
	partner     Member // Zero if the replica is not paired. It is stored beside the mark.
	witness     witness
	releaseTick uint64            // When a peer last asked this replica to discard its witness.
	heardTicks  map[uint64]uint64 // Of the last accepted message, by sender ID.
}

// witness records that a peer had this replica as its partner at some time after requestTick.
type witness struct {
	ReplicaID   uint64      `json:"replica_id,string"`
	Floor       votingFloor `json:"floor"` // The peer's term and log at that time.
	requestTick uint64
}

// partnerFile is the content of MARKS/GROUP.partner.
type partnerFile struct {
	ReplicaID uint64 `json:"replica_id,string"`
	Partner   Member `json:"partner"`
}

func (p *pairing) admitsSender(id uint64) bool { return p.partner.ID == 0 || p.partner.ID == id }

// getWitness returns the zero witness once a third replica was heard. With that one, this replica may have formed the
// quorum from which the witnessed peer took its floor after a reboot, and so ended its pairing.
func (p *pairing) getWitness() witness {
	for id, tick := range p.heardTicks {
		if id != p.witness.ReplicaID && tick >= p.witness.requestTick {
			return witness{}
		}
	}
	if p.releaseTick >= p.witness.requestTick {
		return witness{}
	}
	return p.witness
}

func (h *Host) getPartnerPath(groupName string) string {
	return filepath.Join(h.options.MarkDirectory, groupName+".partner")
}

// loadPartner runs before any other goroutine can reach r.
func (r *replica) loadPartner() error {
	path := r.host.getPartnerPath(r.group.key.Name)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var stored partnerFile
	if err := errors.Join(err, json.Unmarshal(data, &stored)); err != nil {
		return fmt.Errorf("load %s: %w", path, err)
	}
	if stored.ReplicaID == r.id {
		r.pairing.partner = stored.Partner
	}
	return nil
}

// setPartner starts a pairing, or ends it for the zero Member. It logs a failure.
func (r *replica) setPartner(partner Member) error {
	r.partnerFileMutex.Lock()
	defer r.partnerFileMutex.Unlock()
	if r.pairing.partner == partner {
		return nil
	}
	data, _ := json.Marshal(partnerFile{r.id, partner}) // Cannot fail: the fields are numbers and strings.
	if err := durable.WriteFile(r.host.getPartnerPath(r.group.key.Name), data); err != nil {
		r.group.logger.Error("store the partner of a replica", "error", err)
		return err
	}
	r.group.logger.Info("pairing changed", "partner", partner.Name)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pairing.partner = partner
	return nil
}

// supervisePairing starts or ends the replica's pairing, and obtains a witness of its partner.
func (r *replica) supervisePairing(peers []Peer) {
	r.mutex.Lock()
	partner, config, tick := r.pairing.partner, r.config, r.tickCount
	isReady, hasWitness := r.getUnreadyReasonLocked() == "", r.pairing.getWitness().ReplicaID == partner.ID
	r.mutex.Unlock()
	// A placed node that is no member yet takes part in no commit, so a replacement ends the pairing only when it changes the members.
	members := slices.DeleteFunc(slices.Clone(peers), func(peer Peer) bool {
		_, isMember := config.findMemberByName(peer.Name)
		return !isMember
	})
	hasThreeMembers := len(members) == 2 && len(config.Members) == 3
	connected := slices.DeleteFunc(members, func(peer Peer) bool { return !r.host.sender.IsConnected(peer.Address) })
	switch {
	case partner.ID == 0:
		if hasThreeMembers && len(connected) == 1 && isReady {
			partner, _ = config.findMemberByName(connected[0].Name)
			_ = r.setPartner(partner)
		}
	case !hasThreeMembers || slices.ContainsFunc(connected, func(peer Peer) bool { return peer.Name != partner.Name }):
		r.endPairing(partner, peers)
	case !hasWitness:
		partnerReport := r.host.fetchReports(r.ctx, reportRequest{Group: r.group.key}, connected)[partner.Name]
		if partnerReport != nil && partnerReport.PartnerID == r.id && partnerReport.LogState == logCurrent {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.pairing.witness = witness{partnerReport.ID, votingFloor{partnerReport.Term, partnerReport.Last}, tick}
		}
	}
}

// endPairing needs the partner to discard its witness. A refused connection shows that the process which held it has ended.
func (r *replica) endPairing(partner Member, peers []Peer) {
	var err error
	if index := slices.IndexFunc(peers, func(peer Peer) bool { return peer.Name == partner.Name }); index >= 0 {
		_, err = r.host.fetchReport(r.ctx, reportRequest{Group: r.group.key, DiscardWitness: true}, peers[index])
	}
	if err == nil || errors.Is(err, syscall.ECONNREFUSED) {
		_ = r.setPartner(Member{})
	} else {
		r.adviseRecovery(fmt.Sprintf("the group last ran with %s alone, and there is no answer from it", partner.Name))
	}
}

// verifyLogByWitness gives an unverified replica its floor if a peer holds a witness of it, and continues that pairing.
func (r *replica) verifyLogByWitness(reports reportSet) bool {
	for _, peer := range reports {
		partner, isMember := peer.Config.findMemberByID(peer.ID)
		if peer.Witness.ReplicaID == r.id && peer.LogState == logCurrent && isMember && r.setPartner(partner) == nil {
			r.adoptFloor(reports.computeFloor().raiseTo(peer.Witness.Floor))
			return true
		}
	}
	return false
}
