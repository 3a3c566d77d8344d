package hub

import (
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/settings"
)

// encodedSettings holds the latest TypeSettings messages.
type encodedSettings struct {
	version                     settings.Version
	redaction                   settings.Redaction
	firstLostRevision           uint64
	message, unconfirmedMessage []byte
}

// appliedSettings is what the last hello of an agent says about its settings.
type appliedSettings struct {
	version   settings.Version
	redaction *settings.Redaction // May be nil.
}

// mayBeLost reports whether a forced recovery may have lost the settings of that version.
func (s *encodedSettings) mayBeLost(version settings.Version) bool {
	return s.firstLostRevision > 0 && version.ClusterID == s.version.ClusterID && version.Revision >= s.firstLostRevision
}

// canReplace reports whether the agent of a stream must get s. Only a stronger redaction replaces settings that may be lost.
func (s *encodedSettings) canReplace(agent *stream) bool {
	applied := agent.applied.redaction
	return s.version.Supersedes(agent.settingsVersion) &&
		(!s.mayBeLost(agent.settingsVersion) || applied != nil && s.redaction.Covers(*applied) && !applied.Covers(s.redaction))
}

// SetSettings sends current to each agent that is connected to this node, now or later, and has older settings of this
// cluster. If firstLostRevision is not zero, an agent that has that revision or a later one keeps its settings unless
// current redacts more. An agent with no settings of this cluster needs ConfirmSettings.
func (h *Hub) SetSettings(current *settings.Settings, firstLostRevision uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !current.Supersedes(h.settings.version) && (current.Version != h.settings.version || firstLostRevision == h.settings.firstLostRevision) {
		return
	}
	unconfirmed := *current
	unconfirmed.IsUnconfirmed = true
	h.settings = encodedSettings{current.Version, current.Redaction, firstLostRevision, wire.AppendSettings(nil, current), wire.AppendSettings(nil, &unconfirmed)}
	for s := range h.streams {
		h.sendSettingsLocked(s)
	}
}

// ConfirmSettings sends confirmed settings to the connected agents that have none of this cluster. If there are such
// agents, it first calls refreshSettings, which must pass SetSettings every update that was committed before that call.
func (h *Hub) ConfirmSettings(refreshSettings func() error) error {
	var waiting []*stream
	h.mutex.RLock()
	for s := range h.streams {
		if s.needsConfirmation {
			waiting = append(waiting, s)
		}
	}
	h.mutex.RUnlock()
	if len(waiting) == 0 {
		return nil
	}
	if err := refreshSettings(); err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, s := range waiting {
		s.needsConfirmation = false
		h.sendSettingsLocked(s)
	}
	return nil
}

// ListLostRedactions returns the redactions of the connected agents whose settings a forced recovery may have lost.
func (h *Hub) ListLostRedactions() (redactions []settings.Redaction) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for s := range h.streams {
		if s.applied.redaction != nil && h.settings.mayBeLost(s.applied.version) {
			redactions = append(redactions, *s.applied.redaction)
		}
	}
	return redactions
}

// SettingsReported returns a channel that receives a value when ConfirmSettings or ListLostRedactions may have new work.
func (h *Hub) SettingsReported() <-chan struct{} { return h.settingsReported }

func (h *Hub) recordAppliedSettings(s *stream, hello *wire.Hello) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	s.applied = appliedSettings{hello.Settings, hello.Redaction}
	if hello.Settings.ClusterID == h.settings.version.ClusterID && hello.Settings.Supersedes(s.settingsVersion) {
		s.settingsVersion, s.needsConfirmation = hello.Settings, false // Another coordinator sent them.
	}
	h.sendSettingsLocked(s)
	if s.needsConfirmation || h.settings.mayBeLost(hello.Settings) {
		h.settingsReported.Notify()
	}
}

func (h *Hub) sendFirstSettingsLocked(s *stream) {
	if s.needsConfirmation = !s.isLink && s.settingsVersion.ClusterID != h.settings.version.ClusterID; s.needsConfirmation {
		s.conn.Send(wire.Immediate, h.settings.unconfirmedMessage)
	}
	h.sendSettingsLocked(s)
}

func (h *Hub) sendSettingsLocked(s *stream) {
	if s.hasRouting && !s.isLink && !s.needsConfirmation && h.settings.canReplace(s) {
		s.settingsVersion = h.settings.version
		s.conn.Send(wire.Immediate, h.settings.message)
	}
}
