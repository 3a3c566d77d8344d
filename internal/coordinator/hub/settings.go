package hub

import (
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/settings"
)

// encodedSettings holds the latest TypeSettings message.
type encodedSettings struct {
	version settings.Version
	message []byte
}

// SetSettings sends current to each agent that is connected to this node, now or later, and lacks it.
func (h *Hub) SetSettings(current *settings.Settings) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if current.Version != h.settings.version {
		h.settings = encodedSettings{current.Version, wire.AppendSettings(nil, current)}
		for s := range h.streams {
			h.sendSettingsLocked(s)
		}
	}
}

func (h *Hub) sendSettingsLocked(s *stream) {
	if s.hasRouting && !s.isLink && h.settings.version.Supersedes(s.settingsVersion) {
		s.settingsVersion = h.settings.version
		s.conn.Send(wire.Immediate, h.settings.message)
	}
}
