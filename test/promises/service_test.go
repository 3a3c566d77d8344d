package main

import (
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/examples/payments/stack"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const driverDirectory = "../plugins/testdata/"

// buildServices returns one service for each of -services, on the agents in turn.
func buildServices(t *testing.T, agents []*localcluster.Node) (services []*service) {
	for index, name := range strings.FieldsFunc(*serviceLanguages, func(separator rune) bool { return separator == ',' }) {
		host := agents[index%len(agents)]
		services = append(services, &service{hostName: host.Host, arguments: buildServiceCommand(t, name, host.HTTPURL)})
	}
	return services
}

func buildServiceCommand(t *testing.T, name, agentURL string) []string {
	if name == "go" {
		return []string{testutil.BuildProgram(t, driverDirectory+"go")}
	}
	language := stack.Language(name)
	driver, isKnown := map[stack.Language]struct {
		application string
		arguments   []string
	}{
		stack.Python: {"test/plugins/testdata/python", []string{driverDirectory + "python/driver.py"}},
		stack.Node:   {"examples/payments/authorizer", []string{driverDirectory + "node/driver.js"}},
		stack.Java:   {"test/plugins/testdata/java", []string{"-Xlog:disable", "driver.Driver"}},
	}[language]
	require.True(t, isKnown, "-services has the unknown language %q", name)
	directory, err := stack.Install(t.Context(), "../..", language, driver.application, "")
	require.NoError(t, err)
	return append([]string{"env", "OTEL_TRACES_EXPORTER=none"}, stack.BuildCommand(language, stack.Plugin, directory, agentURL, driver.arguments...)...)
}

// injectServiceFaults kills and stops the services from the start of the run. They are not declared, because they excuse nothing:
// the record has the spans that each one interrupted.
func injectServiceFaults(t *testing.T, random *rand.Rand, services []*service, duration time.Duration) {
	for start := time.Now(); len(services) > 0; {
		if time.Sleep(3 * *faultGap); time.Since(start) > duration {
			return
		}
		target, stopTime, isKilled := drawElement(random, services), time.Duration(random.Int64N(int64(*maxFaultTime)))>>random.IntN(4), random.IntN(3) > 0
		process := target.process.Load()
		if process == nil {
			continue
		}
		t.Logf("%.1f s: the service of %s stops for %.1f s, is_killed=%t", time.Since(start).Seconds(), target.hostName, stopTime.Seconds(), isKilled)
		_ = process.Process.Signal(syscall.SIGSTOP) // These fail only if the process has exited.
		if time.Sleep(stopTime); isKilled {
			_ = process.Process.Kill()
		}
		_ = process.Process.Signal(syscall.SIGCONT)
	}
}
