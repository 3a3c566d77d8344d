package manifest

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// Version1UnverifiedDetail marks the entries of Gaps in which version 1 listed an unverified host.
const Version1UnverifiedDetail = "no proof that the host lost no span"

// Trace flags of version 1.
const (
	version1OTLPSpans    = 1 << 2
	version1RemoteParent = 1 << 3
	version1IndirectCall = 1 << 4
)

// readVersion1 keeps the stored status, missing hosts and warnings. Version 1 recorded neither the callees' services nor
// which hosts have unlinked visits, so a later revision of such a trace verifies every host.
func (m *Manifest) readVersion1(reader *codec.Reader) {
	header, flags, progress := reader.ReadUint8(), reader.ReadUint8(), &m.Progress
	m.Status = model.Status(header & statusMask)
	m.setEvidence(header)
	progress.Flags, progress.SpanKibibytes = TraceFlags(flags)&TraceRootFound|TraceCallsUnlisted, reader.ReadUvarint32()
	m.StoredAtUnixMicro = int64(reader.ReadFixed64())
	m.readHostsAndTriggers(reader, m.StoredAtUnixMicro)
	if header&listsBit != 0 {
		m.Gaps = readList(reader, readMissing)
		m.Warnings = readList(reader, readWarning)
		progress.AwaitedHosts = readList(reader, (*codec.Reader).ReadString)
		progress.OpenCalls = readList(reader, readOpenCall)
		for range reader.ReadCount(1) { // The unverified hosts, which Gaps and Warnings repeat.
			reader.ReadBytes()
			reader.ReadBytes()
			reader.ReadRaw(2)
		}
	}
	if m.Status != model.StatusComplete {
		progress.WaitStart = reader.ReadDuration()
	}
	m.Facts.HasGap = len(m.Gaps) > 0
	m.Facts.HasUncountedSpan = flags&(version1OTLPSpans|version1RemoteParent|version1IndirectCall) != 0
	for index, host := range m.Hosts {
		if host.Flags&HostRunning == 0 && slices.Contains(progress.AwaitedHosts, host.Name) {
			m.Hosts[index].Flags |= HostUndelivered
		}
		if flags&(version1OTLPSpans|version1RemoteParent) != 0 {
			m.Hosts[index].Flags |= HostUnlinked | HostFlags(selectBit(flags&version1OTLPSpans != 0, uint64(HostUncounted)))
		}
	}
}
