package plugins

import (
	"encoding/json"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type vectorStep struct {
	command
	Address    string
	Overwrites bool
	Expected   map[string]string
}

type vectorScenario struct {
	Name    string
	Steps   []vectorStep
	Records []string
}

type vectorFile struct {
	Token             string
	ExternalAddresses string `json:"external_addresses"`
	Scenarios         []vectorScenario
}

func readVectors(t testing.TB) (file vectorFile) {
	require.NoError(t, json.Unmarshal([]byte(readFile(t, repository+"/internal/otlp/counted/testdata/vectors.json")), &file))
	return file
}

// bindings maps the placeholders of a scenario to IDs.
type bindings map[string]string

// requireMatch compares actual with pattern, and binds each new placeholder to an ID that no other has.
func (b bindings) requireMatch(t *testing.T, pattern, actual string) {
	t.Helper()
	expression := regexp.MustCompile("^" + os.Expand(pattern, func(name string) string {
		if id, found := b[name]; found {
			return id
		}
		return "(?P<" + name + ">[0-9a-f]{16})"
	}) + "$")
	require.Regexp(t, expression, actual)
	for index, id := range expression.FindStringSubmatch(actual)[1:] {
		for name, boundID := range b {
			require.NotEqual(t, boundID, id, "%q repeats $%s", actual, name)
		}
		b[expression.SubexpNames()[index+1]] = id
	}
}

func TestVectors(t *testing.T) {
	runForEachTransport(t, loaders, func(t *testing.T, l loader) {
		agent := l.startAgent(t)
		driver := l.startDriver(t, agent)
		driver.waitForToken(t, agent)
		for _, scenario := range readVectors(t).Scenarios {
			t.Run(scenario.Name, func(t *testing.T) { checkScenario(t, driver, agent, scenario) })
		}
	})
}

func checkScenario(t *testing.T, driver *driver, agent *mockAgent, scenario vectorScenario) {
	ids, endedCount := bindings{}, 0
	var carrier map[string]string
	for _, step := range scenario.Steps {
		if index := slices.IndexFunc(scenario.Steps, func(other vectorStep) bool { return other.Span == step.Span && other.Address != "" }); index >= 0 {
			step.Attributes = map[string]string{"server.address": scenario.Steps[index].Address}
		}
		if step.Overwrites {
			step.Headers = carrier
		}
		switch result := driver.runCommand(t, step.command); step.Op {
		case "start":
			ids["trace"], ids[step.Span] = result["trace_id"], result["span_id"]
		case "inject":
			carrier = result
			// Some SDKs also set the flag for a random trace ID.
			ids.requireMatch(t, step.Expected["traceparent"], regexp.MustCompile("-03$").ReplaceAllString(result["traceparent"], "-01"))
			ids.requireMatch(t, step.Expected["tracestate"], result["tracestate"])
		case "end":
			endedCount++
		}
	}
	actual := agent.takeRecords(t, len(scenario.Records))
	require.Len(t, actual.records, len(scenario.Records))
	for index, pattern := range scenario.Records {
		ids.requireMatch(t, pattern, actual.records[index])
	}
	require.Len(t, actual.spans, endedCount)
	for _, span := range actual.spans {
		require.NotContains(t, span.TraceState().AsRaw(), "retrace")
	}
}
