package plugins

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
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
