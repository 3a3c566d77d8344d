package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmora-pay/retrace/internal/agent/redaction"
	"github.com/dalmora-pay/retrace/internal/agent/rules"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/system/durable"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const settingsFileName = "cluster-settings.json"

// settingsState holds what can change while the agent runs: the cluster settings and the rule file.
type settingsState struct {
	cluster atomic.Pointer[settings.Settings]
	changed wait.Signal
	// needsReplay says that the buffered spans have met no confirmed cluster rules. After Start, only followSettings uses it
	// and replayedRules, which they have met.
	needsReplay   bool
	replayedRules []rules.Rule

	rulesMutex              sync.Mutex // Acquired before the pipeline's ingestMutex.
	fileRules, clusterRules []rules.Rule
	appliedRules            json.RawMessage // The settings.Settings.Rules that clusterRules come from.
	// The errors say which parts of the cluster settings are not in force.
	redactionErr error // Guarded by the pipeline's mutex.
	rulesErr     error
}

// savedSettings is the content of settingsFileName.
type savedSettings struct {
	*settings.Settings
	// RetainedRules are the earlier rules that stay in force, because the agent could not apply those of Settings.
	RetainedRules json.RawMessage `json:"retained_rules,omitempty"`
}

func (a *Agent) isMuted(name string) bool { return a.settings.cluster.Load().IsMuted(name) }

func (a *Agent) getSettingsPath() string {
	return filepath.Join(a.config.DataDirectory, settingsFileName)
}

// loadSettings applies the flags, the rule file and the cluster settings that an earlier process saved.
func (a *Agent) loadSettings() error {
	if a.config.RulesPath != "" {
		if err := a.loadRuleFile(); err != nil {
			return err
		}
	}
	if err := a.config.Redaction.Validate(); err != nil {
		return err
	}
	saved := settings.NewDefault()
	file := savedSettings{Settings: saved}
	data, err := os.ReadFile(a.getSettingsPath())
	if err == nil {
		err = json.Unmarshal(data, &file)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s, which the agent restores from a coordinator if it is deleted: %w", a.getSettingsPath(), err)
	}
	a.pipeline.hasClusterSettings, a.settings.needsReplay = err == nil, err != nil
	a.settings.cluster.Store(saved)
	if err := a.setRedactionLocked(a.config.Redaction); err != nil {
		return err
	}
	a.applyClusterRedactionLocked(saved)
	if file.RetainedRules != nil {
		a.applyClusterRules(&settings.Settings{Version: saved.Version, Rules: file.RetainedRules})
	}
	a.applyClusterRules(saved)
	a.propagation.setSettings(saved)
	return nil
}

// receiveSettingsLocked runs under the buffer's lock, so the redaction applies from the next pin on.
func (a *Agent) receiveSettingsLocked(received *settings.Settings) {
	a.pipeline.hasClusterSettings = !received.IsUnconfirmed
	a.applyClusterRedactionLocked(received)
	a.settings.cluster.Store(received)
	a.settings.changed.Notify()
}

// followSettings applies the rules of each new revision and saves it, until ctx ends.
func (a *Agent) followSettings(ctx context.Context, saved *settings.Settings) {
	for isActive := true; isActive; {
		isActive = wait.ForChannel(ctx, a.settings.changed)
		if current := a.settings.cluster.Load(); current != saved {
			redactsMore := saved.IsUnconfirmed || !saved.Redaction.Covers(current.Redaction)
			saved = current
			retainedRules := a.applyClusterRules(current)
			a.propagation.setSettings(current)
			if a.settings.needsReplay && !a.replayClusterRules(ctx, current) {
				return // Without saved settings, the next process repeats the replay.
			}
			if current.IsUnconfirmed {
				continue // A restart would take saved settings as confirmed.
			}
			encoded, _ := json.Marshal(savedSettings{current, retainedRules}) // Both were decoded from JSON.
			if err := durable.WriteFile(a.getSettingsPath(), encoded); err != nil {
				if redactsMore { // A restart must wait for a coordinator, and not use the weaker redaction of the old file.
					err = errors.Join(err, os.RemoveAll(a.getSettingsPath()))
				}
				a.logger.Error("cluster settings are applied but not saved", "revision", current.Revision, "error", err)
			}
			a.logger.Info("cluster settings received", "revision", current.Revision)
		}
	}
}

// applyClusterRedactionLocked suspends forwarding unless the cluster's redaction is known and in force.
func (a *Agent) applyClusterRedactionLocked(cluster *settings.Settings) {
	var forwarderRedactor *redaction.Redactor
	if a.settings.redactionErr = a.setRedactionLocked(a.config.Redaction.Union(redaction.Config(cluster.Redaction))); a.settings.redactionErr != nil {
		a.logger.Error("redaction of the cluster settings is not applied", "revision", cluster.Revision, "error", a.settings.redactionErr)
	} else if a.pipeline.forwarder != nil && a.pipeline.hasClusterSettings {
		forwarderRedactor = a.pipeline.redactor.Clone()
	}
	a.pipeline.hasRedactionError.Store(a.settings.redactionErr != nil)
	if a.pipeline.forwarder != nil {
		a.pipeline.forwarder.SetRedactor(forwarderRedactor)
	}
}

func (a *Agent) setRedactionLocked(config redaction.Config) error {
	redactor, err := redaction.New(config)
	if err == nil {
		a.pipeline.redactor = redactor
		a.pipeline.redactionHash = xxhash.Sum64String(fmt.Sprintf("%#v", config)) | 1
	}
	return err
}

// applyClusterRules keeps the earlier cluster rules if those of cluster do not all apply, and then returns them. If there
// are no earlier ones, it applies each rule that fits.
func (a *Agent) applyClusterRules(cluster *settings.Settings) (retainedRules json.RawMessage) {
	state := &a.settings
	state.rulesMutex.Lock()
	defer state.rulesMutex.Unlock()
	definitions, err := rules.ParseStored(cluster.GetRuleFile())
	if err == nil {
		err = a.setRulesLocked(state.fileRules, definitions)
		if err == nil || len(state.clusterRules) == 0 {
			state.appliedRules = cluster.Rules
		}
		if err != nil && len(state.clusterRules) == 0 {
			_ = a.setRulesLocked(state.fileRules, a.pipeline.evaluator.SelectFittingRules(state.fileRules, definitions)) // They fit.
		}
	}
	a.pipeline.hasRulesError.Store(err != nil)
	if state.rulesErr = err; err != nil {
		a.logger.Error("rules of the cluster settings are not all applied", "revision", cluster.Revision, "error", err)
		return state.appliedRules
	}
	return nil
}

func (a *Agent) loadRuleFile() error {
	definitions, err := rules.Load(a.config.RulesPath)
	if err != nil {
		return err
	}
	a.settings.rulesMutex.Lock()
	defer a.settings.rulesMutex.Unlock()
	if err := a.setRulesLocked(definitions, a.settings.clusterRules); err != nil {
		return fmt.Errorf("load --rules=%s: %w", a.config.RulesPath, err)
	}
	a.logger.Info("rules loaded", "path", a.config.RulesPath, "rule_count", len(definitions))
	return nil
}

func (a *Agent) setRulesLocked(fileRules, clusterRules []rules.Rule) error {
	a.pipeline.ingestMutex.Lock()
	defer a.pipeline.ingestMutex.Unlock()
	if err := a.pipeline.evaluator.SetRules(slices.Concat(fileRules, clusterRules)); err != nil {
		return err
	}
	a.settings.fileRules, a.settings.clusterRules = fileRules, clusterRules
	return nil
}

// reloadRuleFile logs its result. After an error the earlier rules stay in force.
func (a *Agent) reloadRuleFile() error {
	if a.config.RulesPath == "" {
		return errors.New("the agent was started without --rules")
	}
	err := a.loadRuleFile()
	if err != nil {
		a.logger.Error("rules are unchanged", "error", err)
	}
	return err
}

// Reload reads the rule file, the certificates and the tokens again. It logs an invalid file, and keeps what that would have replaced.
func (a *Agent) Reload() {
	a.logger.Info("reloading the rule file and the credentials")
	_ = a.reloadRuleFile()
	a.network.ReloadCredentials()
	a.servers.httpGuard.Reload()
	a.servers.grpcGuard.Reload()
}
