package manifest

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

const formatVersion = 1

// Bits of the second byte of an encoded manifest.
const (
	statusMask    = 0b11
	inferredBit   = 1 << 2
	broadcastBit  = 1 << 3
	exceptionsBit = 1 << 4
)

// Append appends the encoding of the manifest to dst.
func (m *Manifest) Append(dst []byte) []byte {
	progress := &m.Progress
	hasExceptions := len(m.Missing)+len(m.Warnings)+
		len(progress.AwaitedHosts)+len(progress.OpenCalls)+len(progress.Unverified) > 0
	header := uint64(m.Status) | selectBit(m.Evidence == EvidenceInferred, inferredBit) |
		selectBit(m.Broadcast, broadcastBit) | selectBit(hasExceptions, exceptionsBit)
	dst = append(dst, formatVersion, byte(header), byte(progress.Flags))
	dst = binary.AppendUvarint(dst, uint64(progress.SpanKibibytes))
	dst = binary.LittleEndian.AppendUint64(dst, uint64(m.StoredAtUnixMicro))
	dst = binary.AppendUvarint(dst, uint64(len(m.Hosts)))
	for index := range m.Hosts {
		dst = m.appendHost(dst, &m.Hosts[index])
	}
	dst = binary.AppendUvarint(dst, uint64(len(m.Triggers)))
	for index := range m.Triggers {
		dst = m.appendTrigger(dst, &m.Triggers[index])
	}
	if hasExceptions {
		dst = m.appendExceptions(dst)
	}
	if m.Status != model.StatusComplete {
		dst = codec.AppendDuration(dst, progress.TriggeredAt)
	}
	return dst
}

// Decode parses what Append wrote. The result does not alias data.
func Decode(data []byte) (Manifest, error) {
	reader := codec.NewReader(data)
	if version := reader.ReadUint8(); version != formatVersion {
		return Manifest{}, fmt.Errorf("decode manifest: format version is %d, expected %d", version, formatVersion)
	}
	header := reader.ReadUint8()
	m := Manifest{Status: model.Status(header & statusMask), Evidence: EvidenceExact, Broadcast: header&broadcastBit != 0}
	if m.Status == 0 {
		reader.Fail()
	}
	if header&inferredBit != 0 {
		m.Evidence = EvidenceInferred
	}
	m.Progress.Flags = TraceFlags(reader.ReadUint8())
	m.Progress.SpanKibibytes = reader.ReadUvarint32()
	m.StoredAtUnixMicro = int64(reader.ReadFixed64())
	m.Hosts = allocateList[Host](&reader)
	for index := range m.Hosts {
		m.Hosts[index] = m.readHost(&reader)
	}
	m.Triggers = allocateList[model.Trigger](&reader)
	for index := range m.Triggers {
		m.Triggers[index] = m.readTrigger(&reader)
	}
	if header&exceptionsBit != 0 {
		m.readExceptions(&reader)
	}
	if m.Status != model.StatusComplete {
		m.Progress.TriggeredAt = reader.ReadDuration()
	}
	if err := reader.Finish(); err != nil {
		return Manifest{}, fmt.Errorf("decode manifest of %d bytes: %w", len(data), err)
	}
	return m, nil
}

func (m *Manifest) appendHost(dst []byte, host *Host) []byte {
	isExtended := host.Flags != 0 || host.EvictedSpanCount != 0 || host.AccountedSpanCount != host.SpanCount
	dst = codec.AppendBytes(dst, host.Name)
	dst = m.appendTime(dst, host.PinnedAtUnixMicro)
	dst = binary.LittleEndian.AppendUint32(dst, host.SummaryTag)
	dst = binary.AppendUvarint(dst, uint64(host.VisitCount))
	dst = binary.AppendUvarint(dst, uint64(host.CallCount))
	dst = binary.AppendUvarint(dst, uint64(host.SpanCount)<<1|selectBit(isExtended, 1))
	if isExtended {
		dst = binary.AppendUvarint(dst, uint64(host.Flags))
		dst = binary.AppendUvarint(dst, uint64(host.EvictedSpanCount))
		dst = binary.AppendUvarint(dst, uint64(host.AccountedSpanCount))
	}
	return dst
}

func (m *Manifest) readHost(reader *codec.Reader) Host {
	host := Host{
		Name: reader.ReadString(), PinnedAtUnixMicro: m.readTime(reader), SummaryTag: reader.ReadFixed32(),
		VisitCount: reader.ReadUvarint32(), CallCount: reader.ReadUvarint32(),
	}
	packed := reader.ReadUvarint()
	host.SpanCount = uint32(packed >> 1)
	host.AccountedSpanCount = host.SpanCount
	if packed&1 != 0 {
		host.Flags = HostFlags(reader.ReadUvarint32())
		host.EvictedSpanCount = reader.ReadUvarint32()
		host.AccountedSpanCount = reader.ReadUvarint32()
	}
	return host
}

func (m *Manifest) appendTrigger(dst []byte, trigger *model.Trigger) []byte {
	hostNumber := 1 + slices.IndexFunc(m.Hosts, func(host Host) bool { return host.Name == trigger.Host })
	dst = codec.AppendBytes(dst, trigger.Name)
	dst = m.appendTime(dst, trigger.AcceptedAtUnixMicro)
	dst = binary.AppendUvarint(dst, uint64(hostNumber)<<1|selectBit(trigger.FromCoordinator, 1))
	if hostNumber == 0 {
		dst = codec.AppendBytes(dst, trigger.Host)
	}
	return dst
}

func (m *Manifest) readTrigger(reader *codec.Reader) model.Trigger {
	trigger := model.Trigger{Name: reader.ReadString(), AcceptedAtUnixMicro: m.readTime(reader)}
	packed := reader.ReadUvarint()
	trigger.FromCoordinator = packed&1 != 0
	switch hostNumber := packed >> 1; {
	case hostNumber == 0:
		trigger.Host = reader.ReadString()
	case hostNumber <= uint64(len(m.Hosts)):
		trigger.Host = m.Hosts[hostNumber-1].Name
	default:
		reader.Fail()
	}
	return trigger
}

func (m *Manifest) appendExceptions(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(m.Missing)))
	for _, missing := range m.Missing {
		dst = codec.AppendBytes(codec.AppendBytes(dst, missing.Host), missing.Reason)
		dst = codec.AppendBytes(codec.AppendBool(dst, missing.Confirmed), missing.Detail)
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
		dst = codec.AppendBool(append(dst, byte(call.Flags)), call.Recorded)
	}
	dst = binary.AppendUvarint(dst, uint64(len(m.Progress.Unverified)))
	for _, host := range m.Progress.Unverified {
		dst = codec.AppendBytes(codec.AppendBytes(dst, host.Name), host.Reason)
		dst = codec.AppendBool(codec.AppendBool(dst, host.Confirmed), host.Required)
	}
	return dst
}

func (m *Manifest) readExceptions(reader *codec.Reader) {
	m.Missing = allocateList[Missing](reader)
	for index := range m.Missing {
		m.Missing[index] = Missing{reader.ReadString(), model.Reason(reader.ReadString()), reader.ReadBool(), reader.ReadString()}
	}
	m.Warnings = allocateList[Warning](reader)
	for index := range m.Warnings {
		warning := &m.Warnings[index]
		warning.Kind, warning.Host = WarningKind(reader.ReadString()), reader.ReadString()
		copy(warning.SpanID[:], reader.ReadRaw(len(warning.SpanID)))
	}
	m.Progress.AwaitedHosts = allocateList[string](reader)
	for index := range m.Progress.AwaitedHosts {
		m.Progress.AwaitedHosts[index] = reader.ReadString()
	}
	m.Progress.OpenCalls = allocateList[OpenCall](reader)
	for index := range m.Progress.OpenCalls {
		call := &m.Progress.OpenCalls[index]
		call.ID, call.Callee = model.CallID(reader.ReadFixed64()), model.HostKey(reader.ReadFixed64())
		call.Caller, call.Visited = model.HostKey(reader.ReadFixed64()), model.HostKey(reader.ReadFixed64())
		call.Flags, call.Recorded = model.CallFlags(reader.ReadUint8()), reader.ReadBool()
	}
	m.Progress.Unverified = allocateList[UnverifiedHost](reader)
	for index := range m.Progress.Unverified {
		m.Progress.Unverified[index] = UnverifiedHost{
			reader.ReadString(), model.Reason(reader.ReadString()), reader.ReadBool(), reader.ReadBool(),
		}
	}
}

// appendTime appends the zigzag-encoded distance from unixMicro to StoredAtUnixMicro.
func (m *Manifest) appendTime(dst []byte, unixMicro int64) []byte {
	return binary.AppendVarint(dst, m.StoredAtUnixMicro-unixMicro)
}

func (m *Manifest) readTime(reader *codec.Reader) int64 {
	zigzag := reader.ReadUvarint()
	return m.StoredAtUnixMicro - (int64(zigzag>>1) ^ -int64(zigzag&1))
}

// allocateList reads an element count and returns a list of that length, or nil if it is zero.
func allocateList[Element any](reader *codec.Reader) []Element {
	count := reader.ReadCount(1)
	if count == 0 {
		return nil
	}
	return make([]Element, count)
}

func selectBit(condition bool, bit uint64) uint64 {
	if condition {
		return bit
	}
	return 0
}
