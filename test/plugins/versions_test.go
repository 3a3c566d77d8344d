package plugins

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// selectJava returns a loader whose application has apiVersion. With no agentVersion it also uses that SDK.
func selectJava(agentVersion, apiVersion string) loader {
	l := javaSDKLoader
	if l.name += "_" + apiVersion; agentVersion != "" {
		l = javaAgentLoader
		l.name += "_" + agentVersion + "_api_" + apiVersion
	}
	l.versions = "JAVA_AGENT_VERSION=" + agentVersion + " MAVEN_PROPERTIES=-Dopentelemetry.version=" + apiVersion
	return l
}

func selectPython(sdkVersion string) loader {
	l := pythonLoader
	l.name += "_" + sdkVersion
	l.versions = fmt.Sprintf(`PIP_REQUIREMENTS="setuptools<81 opentelemetry-distro opentelemetry-sdk==%s `+
		`opentelemetry-exporter-otlp-proto-http==%[1]s opentelemetry-propagator-b3==%[1]s"`, sdkVersion)
	return l
}

func selectNode(sdkVersion, autoInstrumentationVersion, runtime string) loader {
	l := nodeLoader
	l.name, l.application, l.runtime = "node_sdk_"+sdkVersion, "test/plugins/testdata/node", runtime
	l.versions = fmt.Sprintf(`NPM_PACKAGES="@opentelemetry/sdk-node@%s @opentelemetry/auto-instrumentations-node@%s"`, sdkVersion, autoInstrumentationVersion)
	return l
}

var newestNodeLoader = selectNode("0.303.0", "0.85.0", "node24")

// The other tests cover Java agent 2.34, Java SDK 1.68, Python SDK 1.46 and sdk-node 0.223.
func TestSupportedVersions(t *testing.T) {
	runForLoaders(t, []loader{
		selectJava("2.0.0", "1.37.0"),  // The API of Spring Boot 3.3.
		selectJava("2.28.0", "1.49.0"), // The API of Spring Boot 3.5.
		selectJava("", "1.34.1"),
		selectPython("1.27.0"),
		selectNode("0.200.0", "0.57.1", ""),
		newestNodeLoader,
	}, func(t *testing.T, l loader) {
		checkExistingPipeline(t, l)
		checkExitFlushesEachSpanOnce(t, l)
		l.usesQueue = true
		checkExistingPipeline(t, l)
	})
}

// The archive has the plug-ins and drivers of that release. They know no queue, and the agent is the real one.
func TestReleasedPluginsKeepWorking(t *testing.T) {
	released := []loader{javaAgentLoader, selectPython("1.46.2"), selectNode("0.200.0", "0.57.1", "")}
	directory := testutil.ExtractFixture(t, "testdata/f4a6daf.zip", nil)
	d, _ := startCluster(t, []string{released[0].name, released[1].name, released[2].name}, 64*bytesize.MB, 1)
	runForLoaders(t, released, func(t *testing.T, l loader) {
		l.repository = directory
		driver := l.startDriverWithURL(t, d.findAgent(l.name).HTTPURL)
		id, err := model.ParseTraceID(driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindServer})["trace_id"])
		require.NoError(t, err)
		driver.runCommand(t, command{Op: "start", Span: "b", Kind: kindInternal, Parent: "a"})
		driver.runCommand(t, command{Op: "end", Span: "b"})
		driver.runCommand(t, command{Op: "end", Span: "a"})
		testutil.WaitUntil(t, "the trigger is accepted", func() bool {
			return driver.runCommand(t, command{Op: "trigger", Span: "a", Name: "test"})["code"] == "accepted"
		})
		driver.waitForExit(t)
		d.waitForCompleteTrace(t, id, "exact", map[string]int{l.name: 2})
	})
}

func TestUnsupportedVersionDisablesOnlyThePlugin(t *testing.T) {
	runForLoaders(t, []loader{selectJava("1.29.0", "1.29.0"), selectPython("1.26.0"), selectNode("0.57.2", "0.56.1", "")}, func(t *testing.T, l loader) {
		agent := startMockAgent(t)
		driver := l.startDriver(t, agent, "OTEL_LOG_LEVEL=error") // The old Node.js SDK logs to standard output.
		driver.runCommand(t, command{Op: "serve", Count: 1})
		require.Equal(t, "unavailable", driver.runCommand(t, command{Op: "trigger", Name: "slow"})["code"])
		driver.waitForExit(t)
		require.Regexp(t, `Retrace is disabled: .* is not (from )?\d`, readFile(t, driver.logPath))
		actual := agent.takeRecords(t, 0)
		require.Len(t, actual.uncountedSpans, 3)
		require.Empty(t, actual.headers)
	})
}
