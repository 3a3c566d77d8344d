// Package migration reads the manifests of earlier releases, and converts them to the current messages. Their layouts are in
// docs/formats/manifest.md. A converted revision keeps the status and the missing hosts that it was stored with.
package migration

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest/manifestpb"
)

// maxTime is manifest.MaxTime.
const maxTime = int64(5 * model.UnlimitedAge)

// Bits of the status byte of version 2.
const (
	statusMask   = 0b11
	gapBit       = 1 << 2
	uncountedBit = 1 << 3
	messageBit   = 1 << 4
)

// Bits of the header byte. Version 1 has them beside the status.
const (
	inferredBit  = 1 << 2
	broadcastBit = 1 << 3
	listsBit     = 1 << 4
	startsBit    = 1 << 5
)

// Bits of the trace flags. The last two are those of version 1.
const (
	rootFoundFlag     = 1 << 0
	callsUnlistedFlag = 1 << 3
	currentTraceFlags = 1<<4 - 1
	otlpSpansFlag     = 1 << 2
	remoteParentFlag  = 1 << 3
)

// Bits of the host flags.
const (
	runningFlag     = 1 << 0
	uncountedFlag   = 1 << 8
	unlinkedFlag    = 1 << 9
	undeliveredFlag = 1 << 10
)

// manifestReader converts one manifest.
type manifestReader struct {
	codec.Reader
	*manifestpb.Manifest
	candidates candidates
}

// ConvertManifest converts a manifest of version 1 or 2, and those exceptions in shared that apply to it.
func ConvertManifest(data, shared []byte) (*manifestpb.Manifest, *manifestpb.Exceptions, error) {
	r := manifestReader{Reader: codec.NewReader(data), Manifest: &manifestpb.Manifest{Facts: new(manifestpb.Facts), Progress: new(manifestpb.Progress)}}
	switch version := r.ReadUint8(); version {
	case 1:
		r.readVersion1()
	case 2:
		r.readVersion2()
	default:
		return nil, nil, fmt.Errorf("format version is %d, expected at least 1", version)
	}
	if err := r.Finish(); err != nil {
		return nil, nil, err
	}
	if r.Status != uint32(model.StatusCollecting) {
		r.FinishedAt = r.StoredAt
	}
	exceptions, err := r.convertExceptions(shared)
	return r.Manifest, exceptions, err
}

func (r *manifestReader) readVersion1() {
	header, flags := r.ReadUint8(), r.ReadUint8()
	r.Status = uint32(header & statusMask)
	r.setEvidence(header)
	r.Progress.Flags = uint32(flags&rootFoundFlag | callsUnlistedFlag)
	r.Progress.SpanKibibytes = r.ReadUvarint32()
	r.StoredAt = int64(r.ReadFixed64())
	r.readHostsAndTriggers(r.StoredAt)
	if header&listsBit != 0 {
		r.Gaps = readList(&r.Reader, r.readMissing)
		r.readWarningsAndAwaitedHosts()
		r.Progress.OpenCalls = readList(&r.Reader, r.readOpenCall)
		for range r.ReadCount(1) { // The unverified hosts, which the gaps and the warnings repeat.
			r.ReadBytes()
			r.ReadBytes()
			r.ReadRaw(2)
		}
	}
	if r.Status != uint32(model.StatusComplete) {
		r.Facts.WaitStart = -int64(r.ReadDuration())
	}
	for _, host := range r.Hosts { // Version 1 has these flags only for the whole trace.
		if host.Flags&runningFlag == 0 && slices.Contains(r.Progress.AwaitedHosts, host.Name) {
			host.Flags |= undeliveredFlag
		}
		if flags&(otlpSpansFlag|remoteParentFlag) != 0 {
			host.Flags |= unlinkedFlag
		}
		if flags&otlpSpansFlag != 0 {
			host.Flags |= uncountedFlag
		}
	}
}

// readVersion2 leaves Facts.WrittenAt zero, so the distance of each time from it is the negated time.
func (r *manifestReader) readVersion2() {
	status := r.ReadUint8()
	r.Status, r.Facts.HasMessage = uint32(status&statusMask), status&messageBit != 0
	r.StoredAt, r.WatchedUntil = int64(r.ReadUvarint()), int64(r.ReadUvarint())
	times := readTimes(&r.Reader)
	r.Facts.Start, r.Facts.End, r.Facts.TriggeredAt, r.Facts.FedAt = -times[0], -times[1], -times[2], -times[2]
	r.candidates = newCandidates(status, readList(&r.Reader, r.ReadFixed32))

	header := r.ReadUint8()
	r.setEvidence(header)
	r.Progress.Flags, r.Progress.SpanKibibytes = uint32(r.ReadUint8()&currentTraceFlags), r.ReadUvarint32()
	r.Facts.WaitStart = -readVarint(&r.Reader)
	r.Progress.MatchedCalls = readList(&r.Reader, r.ReadFixed32)
	r.readHostsAndTriggers(int64(r.ReadFixed64()))
	if header&startsBit != 0 && len(r.Hosts) > 0 {
		r.Progress.RootStart = readVarint(&r.Reader)
		for range r.Hosts {
			start := &manifestpb.HostStart{StartedAt: readVarint(&r.Reader), StalledAge: readVarint(&r.Reader), HasRoot: r.ReadBool()}
			r.Progress.HostStarts = append(r.Progress.HostStarts, start)
		}
	}
	if header&listsBit != 0 {
		r.readVersion2Lists()
	}
}

func (r *manifestReader) readVersion2Lists() {
	r.Gaps = readList(&r.Reader, func() *manifestpb.Missing {
		gap := r.readMissing()
		gap.SpanId, gap.Destination = r.readSpanID(), r.ReadBytes()
		return gap
	})
	r.readWarningsAndAwaitedHosts()
	r.Progress.OpenCalls = readList(&r.Reader, func() *manifestpb.OpenCall {
		call := r.readOpenCall()
		call.SpanId = r.readSpanID()
		return call
	})
	r.Progress.ResolvedSpans = readList(&r.Reader, r.readSpanID)
}

func (r *manifestReader) setEvidence(header uint8) {
	r.IsInferred, r.IsBroadcast = header&inferredBit != 0, header&broadcastBit != 0
}

// readHostsAndTriggers reads wall times as distances from baseUnixMicro.
func (r *manifestReader) readHostsAndTriggers(baseUnixMicro int64) {
	readAge := func() int64 { return r.StoredAt - baseUnixMicro + readVarint(&r.Reader) }
	r.Hosts = readList(&r.Reader, func() *manifestpb.Host {
		host := &manifestpb.Host{Name: r.ReadString(), PinnedAge: readAge(), SummaryTag: r.ReadFixed32(), VisitCount: r.ReadUvarint32(), CallCount: r.ReadUvarint32()}
		packed := r.ReadUvarint()
		host.SpanCount = uint32(packed >> 1)
		if packed&1 != 0 {
			host.Flags, host.EvictedSpanCount = r.ReadUvarint32(), r.ReadUvarint32()
			host.FurtherAccountedCount = int64(r.ReadUvarint32()) - int64(host.SpanCount)
		}
		return host
	})
	r.Triggers = readList(&r.Reader, func() *manifestpb.Trigger {
		trigger := &manifestpb.Trigger{Name: r.ReadString(), AcceptedAge: readAge()}
		packed := r.ReadUvarint()
		trigger.FromCoordinator = packed&1 != 0
		switch hostNumber := packed >> 1; {
		case hostNumber == 0:
			trigger.Host = r.ReadString()
		case hostNumber <= uint64(len(r.Hosts)):
			trigger.Host = r.Hosts[hostNumber-1].Name
		default:
			r.Fail()
		}
		return trigger
	})
}

// readMissing reads the fields that both versions have.
func (r *manifestReader) readMissing() *manifestpb.Missing {
	gap := &manifestpb.Missing{Host: r.ReadString(), Reason: manifestpb.NewReason(model.Reason(r.ReadString())), IsConfirmed: r.ReadBool()}
	convertDetail(gap, r.ReadString())
	return gap
}

func (r *manifestReader) readWarningsAndAwaitedHosts() {
	r.Warnings = readList(&r.Reader, func() *manifestpb.Warning {
		return &manifestpb.Warning{Kind: r.ReadString(), Host: r.ReadString(), SpanId: r.readSpanID()}
	})
	r.Progress.AwaitedHosts = readList(&r.Reader, r.ReadString)
}

// readOpenCall reads the fields that both versions have.
func (r *manifestReader) readOpenCall() *manifestpb.OpenCall {
	return &manifestpb.OpenCall{
		Id: r.ReadFixed64(), Callee: r.ReadFixed64(), Caller: r.ReadFixed64(), Visited: r.ReadFixed64(), Flags: uint32(r.ReadUint8()), IsRecorded: r.ReadBool(),
	}
}

func (r *manifestReader) readSpanID() uint64 {
	var id [8]byte
	copy(id[:], r.ReadRaw(len(id)))
	return binary.BigEndian.Uint64(id[:])
}

// readTimes reads three times, each as its difference from the previous one.
func readTimes(reader *codec.Reader) (times [3]int64) {
	var value int64
	for index := range times {
		value += readVarint(reader)
		times[index] = value
	}
	return times
}

func readVarint(reader *codec.Reader) int64 {
	zigzag := reader.ReadUvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func readList[Element any](reader *codec.Reader, readElement func() Element) (list []Element) {
	for range reader.ReadCount(1) {
		list = append(list, readElement())
	}
	return list
}
