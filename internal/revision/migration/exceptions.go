package migration

import (
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest/manifestpb"
)

// candidates selects the hosts whose exceptions counted for a trace of version 2: those with one of the roles or services.
type candidates struct {
	roles    model.HostRoles
	services []uint32
}

func newCandidates(status uint8, calleeServices []uint32) candidates {
	roles := model.RoleUnlinked
	if status&messageBit != 0 {
		roles |= model.RoleConsumer
	}
	if status&uncountedBit != 0 {
		roles |= model.RoleService
	}
	if status&gapBit != 0 {
		roles |= model.RoleService | model.RoleWasDown
	}
	return candidates{roles, calleeServices}
}

func (c *candidates) includeHost(roles model.HostRoles, services []uint32) bool {
	return roles&c.roles != 0 || slices.ContainsFunc(services, func(service uint32) bool { return slices.Contains(c.services, service) })
}

// convertExceptions returns the exceptions that apply to the manifest.
func (r *manifestReader) convertExceptions(shared []byte) (*manifestpb.Exceptions, error) {
	if len(shared) == 0 {
		return nil, nil
	}
	reader := codec.NewReader(shared)
	if version := reader.ReadUint8(); version != 2 {
		return nil, fmt.Errorf("format version of the exceptions is %d, expected 2", version)
	}
	var applying, ofOrigins []*manifestpb.Exception
	for range reader.ReadCount(1) {
		exception := &manifestpb.Exception{Host: reader.ReadString(), Reason: manifestpb.NewReason(model.Reason(reader.ReadString()))}
		roles, services := model.HostRoles(reader.ReadUint8()), readList(&reader, reader.ReadFixed32)
		times := readTimes(&reader)
		exception.Proof = &manifestpb.Proof{VerifiedUntil: times[0], AcknowledgedAt: times[2], ReadUntil: maxTime}
		exception.To = times[1]
		switch {
		case !r.isAffectedBy(exception):
		case r.candidates.includeHost(roles, services):
			applying = append(applying, exception)
		case roles&model.RoleService != 0 && r.isOriginWithoutRecords(exception.Host):
			ofOrigins = append(ofOrigins, exception)
		}
	}
	if len(r.Gaps)+len(applying) > 0 { // A listed host may hold the only record that refers to the visit in which a trigger was sent.
		applying = append(applying, ofOrigins...)
	}
	return &manifestpb.Exceptions{List: applying}, reader.Finish()
}

func (r *manifestReader) isAffectedBy(exception *manifestpb.Exception) bool {
	start, end, triggeredAt := -r.Facts.Start, -r.Facts.End, -r.Facts.TriggeredAt
	return exception.To >= start && (exception.Proof.VerifiedUntil < end || exception.Proof.AcknowledgedAt < triggeredAt)
}

func (r *manifestReader) isOriginWithoutRecords(name string) bool {
	return slices.ContainsFunc(r.Triggers, func(trigger *manifestpb.Trigger) bool { return trigger.Host == name && !trigger.FromCoordinator }) &&
		!slices.ContainsFunc(r.Hosts, func(host *manifestpb.Host) bool { return host.Name == name })
}
