package manifest

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest/manifestpb"
)

// formatVersion is the first byte of an encoded manifest and of encoded exceptions.
const formatVersion = 3

// Append appends the encoding of the manifest, without its Exceptions, to dst.
func (m *Manifest) Append(dst []byte) []byte { return new(Encoder).AppendManifest(dst, m) }

// Write replaces the manifest of revision, its exceptions and the fields of its header that follow from them.
func (m *Manifest) Write(revision *model.Revision) {
	revision.Manifest, revision.Shared = m.Append(nil), EncodeExceptions(m.Exceptions)
	revision.Header.Status, revision.Header.ConfirmedLoss = m.Status, m.HasConfirmedLoss()
}

// EncodeExceptions returns the value of model.Revision.Shared.
func EncodeExceptions(exceptions []Exception) []byte {
	if len(exceptions) == 0 {
		return nil
	}
	message := &manifestpb.Exceptions{List: make([]*manifestpb.Exception, len(exceptions))}
	for index := range exceptions {
		message.List[index] = exceptions[index].ToMessage()
	}
	return appendMessage(nil, message)
}

// ToMessage returns the stored form.
func (e *Exception) ToMessage() *manifestpb.Exception {
	return &manifestpb.Exception{
		Host: e.Host, Reason: manifestpb.NewReason(e.Reason), Proof: e.Proof.ToMessage(), To: int64(e.To), Scope: manifestpb.Scope(e.Scope), IsOverflow: e.IsOverflow,
	}
}

// ToMessage returns the stored form.
func (p Proof) ToMessage() *manifestpb.Proof {
	return &manifestpb.Proof{AcknowledgedAt: int64(p.AcknowledgedAt), ReadUntil: int64(p.ReadUntil), VerifiedUntil: int64(p.VerifiedUntil)}
}

func appendMessage(dst []byte, message proto.Message) []byte {
	dst, err := proto.MarshalOptions{}.MarshalAppend(append(dst, formatVersion), message)
	if err != nil { // Only a name that is not UTF-8 causes this, and none is admitted.
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return dst
}

// Encoder reuses its messages, so that encoding a typical manifest allocates nothing. The zero value is ready.
type Encoder struct {
	message  manifestpb.Manifest
	facts    manifestpb.Facts
	progress manifestpb.Progress
}

// fillList returns one message for each of values. It reuses the messages in the capacity of messages.
func fillList[Message, Value any](messages []*Message, values []Value, fill func(*Message, *Value)) []*Message {
	messages = slices.Grow(messages[:0], len(values))[:len(values)]
	for index := range values {
		if messages[index] == nil {
			messages[index] = new(Message)
		}
		fill(messages[index], &values[index])
	}
	return messages
}

func encodeSpanID(id [8]byte) uint64 { return binary.BigEndian.Uint64(id[:]) }

// AppendManifest is Manifest.Append.
func (e *Encoder) AppendManifest(dst []byte, m *Manifest) []byte {
	previous := &e.message
	e.message = manifestpb.Manifest{
		Status: uint32(m.Status), IsLive: m.IsLive, IsInferred: m.Evidence == EvidenceInferred, IsBroadcast: m.Broadcast,
		StoredAt: m.StoredAtUnixMicro, FinishedAt: m.FinishedAtUnixMicro, FirstFinishedAt: m.FirstFinishedAtUnixMicro,
		WatchedUntil: m.WatchedUntilUnixMicro, GrantedAt: m.GrantedAtUnixMicro,
		Facts: e.fillFacts(&m.Facts), Progress: e.fillProgress(&m.Progress),
		Triggers: fillList(previous.Triggers, m.Triggers, m.fillTrigger), Hosts: fillList(previous.Hosts, m.Hosts, m.fillHost),
		Gaps: fillList(previous.Gaps, m.Gaps, fillMissing), Warnings: fillList(previous.Warnings, m.Warnings, fillWarning),
	}
	return appendMessage(dst, &e.message)
}

func (e *Encoder) fillFacts(facts *Facts) *manifestpb.Facts {
	at := facts.WrittenAt
	e.facts = manifestpb.Facts{
		WrittenAt: int64(at), Start: int64(at - facts.Start), End: int64(at - facts.End), TriggeredAt: int64(at - facts.TriggeredAt),
		FedAt: int64(at - facts.FedAt), DueFrom: int64(at - facts.DueFrom), WaitStart: int64(at - facts.WaitStart),
		ExportWait: int64(facts.ExportWait), HasMessage: facts.HasMessage, IsEdgeRequest: facts.IsEdgeRequest,
		DeferredAt: int64(facts.DeferredAt),
	}
	return &e.facts
}

func (e *Encoder) fillProgress(progress *Progress) *manifestpb.Progress {
	resolvedSpans := e.progress.ResolvedSpans[:0]
	for _, id := range progress.ResolvedSpans {
		resolvedSpans = append(resolvedSpans, encodeSpanID(id))
	}
	e.progress = manifestpb.Progress{
		Flags: uint32(progress.Flags), SpanKibibytes: progress.SpanKibibytes, AwaitedHosts: progress.AwaitedHosts, LatestHost: progress.LatestHost,
		OpenCalls: fillList(e.progress.OpenCalls, progress.OpenCalls, fillOpenCall), MatchedCalls: progress.MatchedCalls, ResolvedSpans: resolvedSpans,
		HostStarts: fillList(e.progress.HostStarts, progress.HostStarts, fillHostStart),
	}
	if len(progress.HostStarts) > 0 {
		e.progress.RootStart = int64(progress.RootStart)
	}
	return &e.progress
}

func (m *Manifest) fillTrigger(message *manifestpb.Trigger, trigger *model.Trigger) {
	*message = manifestpb.Trigger{
		Name: trigger.Name, Host: trigger.Host, FromCoordinator: trigger.FromCoordinator,
		AcceptedAge: m.StoredAtUnixMicro - trigger.AcceptedAtUnixMicro, Id: uint64(trigger.ID), Weight: trigger.Weight,
	}
}

func (m *Manifest) fillHost(message *manifestpb.Host, host *Host) {
	*message = manifestpb.Host{
		Name: host.Name, PinnedAge: m.StoredAtUnixMicro - host.PinnedAtUnixMicro, SummaryTag: host.SummaryTag, Flags: uint32(host.Flags),
		SpanCount: host.SpanCount, FurtherAccountedCount: int64(host.AccountedSpanCount) - int64(host.SpanCount),
		EvictedSpanCount: host.EvictedSpanCount, DeliveredSpanCount: host.DeliveredSpanCount, VisitCount: host.VisitCount, CallCount: host.CallCount,
	}
}

func fillMissing(message *manifestpb.Missing, gap *Missing) {
	*message = manifestpb.Missing{
		Host: gap.Host, Reason: manifestpb.NewReason(gap.Reason), Cause: manifestpb.Cause(gap.Cause), IsConfirmed: gap.Confirmed,
		IsInherited: gap.IsInherited, SpanId: encodeSpanID(gap.SpanID), Destination: append(message.Destination[:0], gap.Destination...),
		LostSpanCount: gap.LostSpanCount, TotalSpanCount: gap.TotalSpanCount, ReleasedDetail: []byte(gap.ReleasedDetail),
	}
}

func fillWarning(message *manifestpb.Warning, warning *Warning) {
	*message = manifestpb.Warning{Kind: warning.Kind, Host: warning.Host, SpanId: encodeSpanID(warning.SpanID)}
}

func fillOpenCall(message *manifestpb.OpenCall, call *OpenCall) {
	*message = manifestpb.OpenCall{
		Id: uint64(call.ID), Callee: uint64(call.Callee), Caller: uint64(call.Caller), Visited: uint64(call.Visited),
		SpanId: encodeSpanID(call.SpanID), Flags: uint32(call.Flags), IsRecorded: call.Recorded,
	}
}

func fillHostStart(message *manifestpb.HostStart, start *HostStart) {
	*message = manifestpb.HostStart{StartedAt: int64(start.StartedAt), StalledAge: int64(MaxTime - start.StalledAt), HasRoot: start.HasRoot}
}
