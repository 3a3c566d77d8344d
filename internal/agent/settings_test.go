package agent

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const errorRule = `{"name": "error", "error": true}`

// formatOversizedRules returns rules that exceed the memory of the agent of newConfig.
func formatOversizedRules() string {
	var definitions []string
	for index := range 100 {
		definitions = append(definitions, fmt.Sprintf(`{"name": "rule-%d", "latency_percentile": 99}`, index))
	}
	return strings.Join(definitions, ",")
}

func TestRetainedClusterRulesSurviveARestart(t *testing.T) {
	config := newConfig(t)
	a := startAgent(t, config)
	for index, list := range []string{errorRule, formatOversizedRules() + "," + errorRule} {
		received := settings.NewDefault()
		received.Rules = []byte("[" + list + "]")
		a.pipeline.runLocked(func() { a.receiveSettingsLocked(received) })
		testutil.WaitUntil(t, "the rules are handled", func() bool {
			current, _ := a.getStatus()
			return current.RuleCount == 1 && (current.SettingsError != "") == (index == 1)
		})
	}
	require.NoError(t, a.Close())
	current, _ := startAgent(t, config).getStatus()
	require.Equal(t, 1, current.RuleCount)
	require.NotEmpty(t, current.SettingsError)
}

func startWithSavedRules(t *testing.T, config Config, list string) status {
	require.NoError(t, os.WriteFile(filepath.Join(config.DataDirectory, settingsFileName), []byte(`{"rules": [`+list+`]}`), 0o600))
	current, _ := startAgent(t, config).getStatus()
	return current
}

func TestStoredRuleAboveTheSizeLimitStillApplies(t *testing.T) {
	watchList := `{"name": "watched", "attribute": {"key": "merchant.id", "matches": "` + strings.Repeat("merchant_12345|", 700) + `last"}}`
	current := startWithSavedRules(t, newConfig(t, "--buffer-size=128MB"), errorRule+","+watchList)
	require.Equal(t, 2, current.RuleCount, current.SettingsError)
}

func TestAgentWithoutEarlierRulesAppliesThoseThatFit(t *testing.T) {
	current := startWithSavedRules(t, newConfig(t), errorRule+","+formatOversizedRules())
	require.Positive(t, current.RuleCount)
	require.Contains(t, current.SettingsError, "--buffer-size")
}

func TestHeartbeatReportsRulesThatAreNotInForce(t *testing.T) {
	a := startAgent(t, newConfig(t))
	for _, list := range []string{formatOversizedRules(), errorRule} {
		a.applyClusterRules(&settings.Settings{Rules: []byte("[" + list + "]")})
		a.pipeline.runLocked(func() { require.Equal(t, list != errorRule, a.pipeline.GetStatus().HasSettingsError) })
	}
}

func TestFailedSaveLeavesNoWeakerRedactionForARestart(t *testing.T) {
	config := newConfig(t)
	path := filepath.Join(config.DataDirectory, settingsFileName)
	require.NoError(t, os.WriteFile(path, settings.NewDefault().Encode(), 0o600))
	require.NoError(t, os.Mkdir(path+".tmp", 0o700)) // It makes durable.WriteFile fail.
	a, received := startAgent(t, config), settings.NewDefault()
	received.Redaction.CardNumbers = true
	a.pipeline.runLocked(func() { a.receiveSettingsLocked(received) })
	require.NoError(t, a.Close())
	require.NoFileExists(t, path)
}
