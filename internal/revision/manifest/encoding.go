package manifest

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

const formatVersion = 2

// Bits of the first byte of the status section.
const (
	statusMask   = 0b11
	gapBit       = 1 << 2
	uncountedBit = 1 << 3
	messageBit   = 1 << 4
)

// Bits of the first byte of the records section. Version 1 has them beside the status.
const (
	inferredBit  = 1 << 2
	broadcastBit = 1 << 3
	listsBit     = 1 << 4
	startsBit    = 1 << 5
)

// Append appends the encoding of the manifest to dst.
func (m *Manifest) Append(dst []byte) []byte { return m.AppendRecords(m.AppendStatus(dst)) }

// AppendStatus appends the first section: Status, its two times and Facts. A trace that only waits for its status keeps
// the second section encoded.
func (m *Manifest) AppendStatus(dst []byte) []byte {
	facts := &m.Facts
	dst = append(dst, formatVersion, byte(uint64(m.Status)|
		selectBit(facts.HasGap, gapBit)|selectBit(facts.HasUncountedSpan, uncountedBit)|selectBit(facts.HasMessage, messageBit)))
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(m.StoredAtUnixMicro)), uint64(m.WatchedUntilUnixMicro))
	return appendHashes(appendTimes(dst, facts.Start, facts.End, facts.TriggeredAt), facts.CalleeServices)
}

// AppendRecords appends the second section, which has all other fields.
func (m *Manifest) AppendRecords(dst []byte) []byte {
	progress := &m.Progress
	hasLists := len(m.Gaps)+len(m.Warnings)+len(progress.AwaitedHosts)+len(progress.OpenCalls)+len(progress.ResolvedSpans) > 0
	header := selectBit(m.Evidence == EvidenceInferred, inferredBit) | selectBit(m.Broadcast, broadcastBit) | selectBit(hasLists, listsBit) |
		selectBit(len(progress.HostStarts) > 0, startsBit)
	dst = binary.AppendUvarint(append(dst, byte(header), byte(progress.Flags)), uint64(progress.SpanKibibytes))
	dst = appendHashes(appendTimes(dst, progress.WaitStart), progress.MatchedCalls)
	var baseUnixMicro int64
	if len(m.Triggers) > 0 {
		baseUnixMicro = m.Triggers[0].AcceptedAtUnixMicro
	}
	dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, uint64(baseUnixMicro)), uint64(len(m.Hosts)))
	for index := range m.Hosts {
		dst = appendHost(dst, &m.Hosts[index], baseUnixMicro)
	}
	dst = binary.AppendUvarint(dst, uint64(len(m.Triggers)))
	for index := range m.Triggers {
		dst = m.appendTrigger(dst, &m.Triggers[index], baseUnixMicro)
	}
	if len(progress.HostStarts) > 0 {
		dst = appendTimes(dst, progress.RootStart)
		for _, start := range progress.HostStarts {
			dst = codec.AppendBool(appendTimes(appendTimes(dst, start.StartedAt), MaxTime-start.StalledAt), start.HasRoot)
		}
	}
	if hasLists {
		dst = m.appendLists(dst)
	}
	return dst
}

func (m *Manifest) appendLists(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(m.Gaps)))
	for _, gap := range m.Gaps {
		dst = codec.AppendBytes(codec.AppendBytes(dst, gap.Host), gap.Reason)
		dst = codec.AppendBytes(codec.AppendBool(dst, gap.Confirmed), gap.Detail)
		dst = codec.AppendBytes(append(dst, gap.SpanID[:]...), gap.Destination)
	}
	dst = binary.AppendUvarint(dst, uint64(len(m.Warnings)))
	for _, warning := range m.Warnings {
		dst = append(codec.AppendBytes(codec.AppendBytes(dst, warning.Kind), warning.Host), warning.SpanID[:]...)
	}
	dst = binary.AppendUvarint(dst, uint64(len(m.Progress.AwaitedHosts)))
	for _, name := range m.Progress.AwaitedHosts {
		dst = codec.AppendBytes(dst, name)
	}
	dst = binary.AppendUvarint(dst, uint64(len(m.Progress.OpenCalls)))
	for _, call := range m.Progress.OpenCalls {
		for _, value := range [...]uint64{uint64(call.ID), uint64(call.Callee), uint64(call.Caller), uint64(call.Visited)} {
			dst = binary.LittleEndian.AppendUint64(dst, value)
		}
		dst = append(codec.AppendBool(append(dst, byte(call.Flags)), call.Recorded), call.SpanID[:]...)
	}
	dst = binary.AppendUvarint(dst, uint64(len(m.Progress.ResolvedSpans)))
	for _, id := range m.Progress.ResolvedSpans {
		dst = append(dst, id[:]...)
	}
	return dst
}

// Decode parses what Append wrote, in this or an earlier version. The result does not alias data.
func Decode(data []byte) (m Manifest, err error) {
	reader := codec.NewReader(data)
	switch version := reader.ReadUint8(); version {
	case 1:
		m.readVersion1(&reader)
	case formatVersion:
		m.readStatus(&reader)
		m.readRecords(&reader)
	default:
		return Manifest{}, fmt.Errorf("decode manifest: format version is %d, expected at most %d", version, formatVersion)
	}
	if m.Status == 0 {
		reader.Fail()
	}
	if err := reader.Finish(); err != nil {
		return Manifest{}, fmt.Errorf("decode manifest of %d bytes: %w", len(data), err)
	}
	return m, nil
}

func (m *Manifest) readStatus(reader *codec.Reader) {
	header, facts := reader.ReadUint8(), &m.Facts
	m.Status = model.Status(header & statusMask)
	facts.HasGap, facts.HasUncountedSpan, facts.HasMessage = header&gapBit != 0, header&uncountedBit != 0, header&messageBit != 0
	m.StoredAtUnixMicro, m.WatchedUntilUnixMicro = int64(reader.ReadUvarint()), int64(reader.ReadUvarint())
	readTimes(reader, &facts.Start, &facts.End, &facts.TriggeredAt)
	facts.CalleeServices = readHashes[ServiceKey](reader)
}

func (m *Manifest) readRecords(reader *codec.Reader) {
	header, progress := reader.ReadUint8(), &m.Progress
	m.setEvidence(header)
	progress.Flags, progress.SpanKibibytes = TraceFlags(reader.ReadUint8()), reader.ReadUvarint32()
	readTimes(reader, &progress.WaitStart)
	progress.MatchedCalls = readHashes[uint32](reader)
	m.readHostsAndTriggers(reader, int64(reader.ReadFixed64()))
	if header&startsBit != 0 && len(m.Hosts) > 0 {
		progress.RootStart, progress.HostStarts = time.Duration(readVarint(reader)), make([]HostStart, len(m.Hosts))
		for index := range progress.HostStarts {
			progress.HostStarts[index] = HostStart{time.Duration(readVarint(reader)), MaxTime - time.Duration(readVarint(reader)), reader.ReadBool()}
		}
	}
	if header&listsBit == 0 {
		return
	}
	m.Gaps = readList(reader, func(reader *codec.Reader) Missing {
		gap := readMissing(reader)
		gap.SpanID, gap.Destination = readSpanID(reader), reader.ReadString()
		return gap
	})
	m.Warnings = readList(reader, readWarning)
	progress.AwaitedHosts = readList(reader, (*codec.Reader).ReadString)
	progress.OpenCalls = readList(reader, func(reader *codec.Reader) OpenCall {
		call := readOpenCall(reader)
		call.SpanID = readSpanID(reader)
		return call
	})
	progress.ResolvedSpans = readList(reader, readSpanID)
}

func (m *Manifest) setEvidence(header uint8) {
	m.Evidence, m.Broadcast = EvidenceExact, header&broadcastBit != 0
	if header&inferredBit != 0 {
		m.Evidence = EvidenceInferred
	}
}
