package manifest

import (
	"encoding/binary"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest/manifestpb"
	"github.com/dalmora-pay/retrace/internal/revision/migration"
)

// Decode parses what Append wrote, in this or an earlier version. The result has no Exceptions, and does not alias data.
func Decode(data []byte) (Manifest, error) { return Read(&model.Revision{Manifest: data}) }

// Read is Decode with the exceptions of revision.
func Read(revision *model.Revision) (Manifest, error) {
	message, exceptions, err := readMessages(revision.Manifest, revision.Shared)
	if status := message.GetStatus(); err == nil && (status == 0 || status > uint32(model.StatusIncomplete)) {
		err = fmt.Errorf("status is %d", status)
	}
	if err != nil {
		return Manifest{}, fmt.Errorf("decode manifest of %d bytes: %w", len(revision.Manifest), err)
	}
	m := convertManifest(message)
	m.Exceptions = convertList(exceptions.GetList(), ConvertException)
	return m, nil
}

func readMessages(data, shared []byte) (message *manifestpb.Manifest, exceptions *manifestpb.Exceptions, err error) {
	if len(data) > 0 && data[0] < formatVersion {
		return migration.ConvertManifest(data, shared)
	}
	message, exceptions = new(manifestpb.Manifest), new(manifestpb.Exceptions)
	if err = readMessage(data, message); err == nil && len(shared) > 0 {
		if err = readMessage(shared, exceptions); err != nil {
			err = fmt.Errorf("exceptions of %d bytes: %w", len(shared), err)
		}
	}
	return message, exceptions, err
}

func readMessage(data []byte, message proto.Message) error {
	if len(data) == 0 || data[0] != formatVersion {
		return fmt.Errorf("format version is %v, expected at most %d", data[:min(len(data), 1)], formatVersion)
	}
	return proto.Unmarshal(data[1:], message)
}

// convertList returns nil for an empty list.
func convertList[Message, Value any](messages []Message, convert func(Message) Value) []Value {
	if len(messages) == 0 {
		return nil
	}
	values := make([]Value, len(messages))
	for index, message := range messages {
		values[index] = convert(message)
	}
	return values
}

func decodeSpanID(id uint64) (decoded [8]byte) {
	binary.BigEndian.PutUint64(decoded[:], id)
	return decoded
}

func convertManifest(message *manifestpb.Manifest) Manifest {
	m := Manifest{
		Status: model.Status(message.Status), IsLive: message.IsLive, Evidence: EvidenceExact, Broadcast: message.IsBroadcast,
		StoredAtUnixMicro: message.StoredAt, FinishedAtUnixMicro: message.FinishedAt, FirstFinishedAtUnixMicro: message.FirstFinishedAt,
		WatchedUntilUnixMicro: message.WatchedUntil, GrantedAtUnixMicro: message.GrantedAt,
		Facts: convertFacts(message.Facts), Progress: convertProgress(message.Progress),
		Gaps: convertList(message.Gaps, convertMissing), Warnings: convertList(message.Warnings, convertWarning),
	}
	if m.DeriveWatch(); message.IsInferred {
		m.Evidence = EvidenceInferred
	}
	m.Triggers, m.Hosts = convertList(message.Triggers, m.convertTrigger), convertList(message.Hosts, m.convertHost)
	if len(m.Progress.HostStarts) != len(m.Hosts) {
		m.Progress.HostStarts = nil
	}
	return m
}

func convertFacts(message *manifestpb.Facts) Facts {
	convertAge := func(age int64) time.Duration { return time.Duration(message.GetWrittenAt() - age) }
	return Facts{
		WrittenAt: convertAge(0), Start: convertAge(message.GetStart()), End: convertAge(message.GetEnd()), TriggeredAt: convertAge(message.GetTriggeredAt()),
		FedAt: convertAge(message.GetFedAt()), DueFrom: convertAge(message.GetDueFrom()), WaitStart: convertAge(message.GetWaitStart()),
		ExportWait: time.Duration(message.GetExportWait()), HasMessage: message.GetHasMessage(), IsEdgeRequest: message.GetIsEdgeRequest(),
		DeferredAt: time.Duration(message.GetDeferredAt()),
	}
}

func convertProgress(message *manifestpb.Progress) Progress {
	return Progress{
		Flags: TraceFlags(message.GetFlags()), SpanKibibytes: message.GetSpanKibibytes(), AwaitedHosts: message.GetAwaitedHosts(), LatestHost: message.GetLatestHost(),
		OpenCalls: convertList(message.GetOpenCalls(), convertOpenCall), MatchedCalls: message.GetMatchedCalls(),
		ResolvedSpans: convertList(message.GetResolvedSpans(), decodeSpanID),
		HostStarts:    convertList(message.GetHostStarts(), convertHostStart), RootStart: time.Duration(message.GetRootStart()),
	}
}

func (m *Manifest) convertTrigger(message *manifestpb.Trigger) model.Trigger {
	return model.Trigger{
		Name: message.Name, Host: message.Host, FromCoordinator: message.FromCoordinator,
		AcceptedAtUnixMicro: m.StoredAtUnixMicro - message.AcceptedAge, ID: model.TriggerID(message.Id), Weight: message.Weight,
	}
}

func (m *Manifest) convertHost(message *manifestpb.Host) Host {
	return Host{
		Name: message.Name, PinnedAtUnixMicro: m.StoredAtUnixMicro - message.PinnedAge, SummaryTag: message.SummaryTag, Flags: HostFlags(message.Flags),
		SpanCount: message.SpanCount, AccountedSpanCount: uint32(int64(message.SpanCount) + message.FurtherAccountedCount),
		EvictedSpanCount: message.EvictedSpanCount, DeliveredSpanCount: message.DeliveredSpanCount, VisitCount: message.VisitCount, CallCount: message.CallCount,
	}
}

func convertMissing(message *manifestpb.Missing) Missing {
	return Missing{
		Host: message.Host, Reason: message.Reason.ToModel(), Cause: Cause(message.Cause), Confirmed: message.IsConfirmed,
		IsInherited: message.IsInherited, SpanID: decodeSpanID(message.SpanId), Destination: string(message.Destination),
		LostSpanCount: message.LostSpanCount, TotalSpanCount: message.TotalSpanCount, ReleasedDetail: string(message.ReleasedDetail),
	}
}

func convertWarning(message *manifestpb.Warning) Warning {
	return Warning{Kind: message.Kind, Host: message.Host, SpanID: decodeSpanID(message.SpanId)}
}

func convertOpenCall(message *manifestpb.OpenCall) OpenCall {
	call := model.Call{ID: model.CallID(message.Id), Callee: model.HostKey(message.Callee), SpanID: decodeSpanID(message.SpanId), Flags: model.CallFlags(message.Flags)}
	return OpenCall{Call: call, Caller: model.HostKey(message.Caller), Recorded: message.IsRecorded, Visited: model.HostKey(message.Visited)}
}

func convertHostStart(message *manifestpb.HostStart) HostStart {
	return HostStart{StartedAt: time.Duration(message.StartedAt), StalledAt: MaxTime - time.Duration(message.StalledAge), HasRoot: message.HasRoot}
}

// ConvertException is the inverse of Exception.ToMessage.
func ConvertException(message *manifestpb.Exception) Exception {
	return Exception{
		Host: message.GetHost(), Reason: message.GetReason().ToModel(), Proof: ConvertProof(message.GetProof()),
		To: time.Duration(message.GetTo()), Scope: Scope(message.GetScope()), IsOverflow: message.GetIsOverflow(),
	}
}

// ConvertProof is the inverse of Proof.ToMessage.
func ConvertProof(message *manifestpb.Proof) Proof {
	return Proof{time.Duration(message.GetAcknowledgedAt()), time.Duration(message.GetReadUntil()), time.Duration(message.GetVerifiedUntil())}
}
