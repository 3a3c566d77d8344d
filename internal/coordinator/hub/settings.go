package hub

import (
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/settings"
)

// encodedSettings holds the latest TypeSettings message.
type encodedSettings struct {
	version           settings.Version
	firstLostRevision uint64
	message           []byte
}

// canReplace reports whether an agent that has applied those settings must get s.
func (s *encodedSettings) canReplace(applied settings.Version) bool {
	isLost := s.firstLostRevision > 0 && applied.ClusterID == s.version.ClusterID && applied.Revision >= s.firstLostRevision
	return s.version.Supersedes(applied) && !isLost
}

// SetSettings sends current to each agent that is connected to this node, now or later, and lacks it. If
// firstLostRevision is not zero, an agent that has that revision or a later one keeps its settings.
func (h *Hub) SetSettings(current *settings.Settings, firstLostRevision uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if current.Version != h.settings.version || firstLostRevision != h.settings.firstLostRevision {
		h.settings = encodedSettings{current.Version, firstLostRevision, wire.AppendSettings(nil, current)}
		for s := range h.streams {
			h.sendSettingsLocked(s)
		}
	}
}

func (h *Hub) sendSettingsLocked(s *stream) {
	if s.hasRouting && !s.isLink && h.settings.canReplace(s.settingsVersion) {
		s.settingsVersion = h.settings.version
		s.conn.Send(wire.Immediate, h.settings.message)
	}
}
