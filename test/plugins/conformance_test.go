package plugins

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/examples/payments/stack"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const (
	inboundTraceID    = "4bf92f3577b34da6a3ce929d0e0e4736"
	inboundSpanID     = "00f067aa0ba902b7"
	inboundBreadcrumb = "2:" + inboundSpanID + ":7d3c9a10e45b2f68:695bb05d7ffa037715e5f4ddd44eddcd"
)

func buildInboundHeaders(traceState string) map[string]string {
	return map[string]string{"traceparent": "00-" + inboundTraceID + "-" + inboundSpanID + "-01", "tracestate": traceState}
}

func TestExitFlushesEachSpanOnce(t *testing.T) {
	runForEachTransport(t, loaders, checkExitFlushesEachSpanOnce)
}

func checkExitFlushesEachSpanOnce(t *testing.T, l loader) {
	agent := l.startAgent(t)
	driver := l.startDriver(t, agent) // Its stock OTLP exporter also has the agent's URL.
	driver.runCommand(t, command{Op: "serve", Count: 10})
	driver.waitForExit(t)
	actual := agent.takeRecords(t, 0)
	require.Len(t, actual.spans, 30)
	require.Len(t, actual.filterRecords("E"), 10)
	require.Empty(t, actual.uncountedSpans)
	require.Equal(t, !l.usesQueue, actual.endsWithFinalExport())
}

// The agent can tell a killed process from an idle one only if the idle one keeps announcing a further request.
func TestIdleProcessSendsWatermarksUntilItExits(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		agent := startMockAgent(t)
		driver := l.startDriver(t, agent, "OTEL_TRACES_EXPORTER=none")
		driver.runCommand(t, command{Op: "serve", Count: 1})
		actual := agent.takeExports(t, func(e exports) bool {
			return len(e.watermarks) > 5 && e.watermarks[len(e.watermarks)-5].recordCount == 3
		})
		for _, request := range actual.watermarks {
			require.Positive(t, request.millis)
		}
		driver.waitForExit(t)
		require.True(t, agent.takeRecords(t, 0).endsWithFinalExport())
	})
}

func TestNodeProcessExitSendsFinalExport(t *testing.T) {
	t.Parallel()
	agent := startMockAgent(t)
	driver := nodeLoader.startDriver(t, agent)
	driver.waitForToken(t, agent)
	driver.runCommand(t, command{Op: "serve_and_exit", Count: 1})
	driver.waitForExit(t)
	require.Len(t, agent.takeExports(t, exports.endsWithFinalExport).spans, 3)
}

func TestEdgeCases(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		agent := startMockAgent(t)
		driver := l.startDriver(t, agent, "RETRACE_MAX_QUEUE_SIZE=100")
		driver.waitForToken(t, agent)
		for _, spanBytes := range []int{mockRequestLimitBytes, mockAbortLimitBytes} {
			t.Run("oversized span", func(t *testing.T) { checkOversizedSpan(t, driver, agent, spanBytes) })
		}
		t.Run("full trace state", func(t *testing.T) { checkFullTraceState(t, driver, agent) })
		t.Run("repeated injection", func(t *testing.T) { checkRepeatedInjection(t, driver, agent) })
		t.Run("external call with a used carrier", func(t *testing.T) { checkExternalCallWithUsedCarrier(t, driver, agent) })
		t.Run("link to a local producer", func(t *testing.T) { checkLinkToLocalProducer(t, driver, agent) })
		t.Run("outage", func(t *testing.T) { checkOutage(t, driver, agent) })
	})
}

func checkOversizedSpan(t *testing.T, driver *driver, agent *mockAgent, spanBytes int) {
	driver.runCommand(t, command{Op: "start", Span: "small", Kind: kindServer})
	driver.runCommand(t, command{Op: "start", Span: "large", Kind: kindServer, Parent: "small",
		Attributes: map[string]string{"body": strings.Repeat("x", spanBytes)}})
	driver.runCommand(t, command{Op: "end", Span: "large"})
	driver.runCommand(t, command{Op: "end", Span: "small"})
	actual := agent.takeRecords(t, 2)
	require.Len(t, actual.spans, 1)
	require.Regexp(t, "^E .* root 2 2 0$", actual.records[1])
}

func checkFullTraceState(t *testing.T, driver *driver, agent *mockAgent) {
	var members []string
	for index := range 32 {
		members = append(members, fmt.Sprintf("k%d=v", index))
	}
	const memberLength = len("retrace=,") + len(inboundBreadcrumb)
	buildState := func(length int) string {
		return "a=" + strings.Repeat("x", 250) + ",b=" + strings.Repeat("x", length-255)
	}
	for state, hasRoom := range map[string]bool{
		buildState(512 - memberLength): true, buildState(513 - memberLength): false,
		strings.Join(members[:31], ","): true, strings.Join(members, ","): false,
	} {
		driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindClient, Headers: buildInboundHeaders(state)})
		added, keepsMembers := strings.CutSuffix(driver.runCommand(t, command{Op: "inject", Span: "a"})["tracestate"], state)
		agent.takeRecords(t, 2)
		require.True(t, keepsMembers, state)
		require.Equal(t, hasRoom, strings.HasPrefix(added, "retrace="), state)
	}
}

func checkExternalCallWithUsedCarrier(t *testing.T, driver *driver, agent *mockAgent) {
	driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindClient, Attributes: map[string]string{"server.address": "api.partner.example"}})
	actual := driver.runCommand(t, command{Op: "inject", Span: "a", Headers: buildInboundHeaders("retrace=" + inboundBreadcrumb)})
	agent.takeRecords(t, 2)
	require.Empty(t, actual["tracestate"])
}

func checkLinkToLocalProducer(t *testing.T, driver *driver, agent *mockAgent) {
	producer := driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindProducer})
	driver.runCommand(t, command{Op: "end", Span: "a"})
	consumer := driver.runCommand(t, command{Op: "start", Span: "b", Kind: kindConsumer, Link: &command{Parent: "a"}})
	driver.runCommand(t, command{Op: "end", Span: "b"})
	actual := agent.takeExports(t, func(e exports) bool { return len(e.filterRecords("E "+consumer["trace_id"])) > 0 })
	callID := strings.Fields(actual.filterRecords("C")[0])[2]
	require.Regexp(t, "^E "+producer["trace_id"]+" [0-9a-f]{16} "+producer["span_id"]+" 5 0 0 1:"+producer["span_id"]+":"+callID+":0{16}$", actual.records[4])
}

func checkRepeatedInjection(t *testing.T, driver *driver, agent *mockAgent) {
	driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindProducer})
	headers := driver.runCommand(t, command{Op: "inject", Span: "a"})
	actual := driver.runCommand(t, command{Op: "inject", Span: "a", Headers: headers})
	driver.runCommand(t, command{Op: "end", Span: "a"})
	records := agent.takeRecords(t, 4).records
	headers["tracestate"] = strings.Replace(headers["tracestate"], strings.Fields(records[1])[2], strings.Fields(records[2])[2], 1)
	require.Equal(t, headers, actual, "only the call ID changes")
	require.Regexp(t, "^E .* root 4 1 2$", records[3])
}

func checkOutage(t *testing.T, driver *driver, agent *mockAgent) {
	const visitCount = 23_000 // Three records each, which exceed the reserve of 65,536.
	agent.isUnavailable.Store(true)
	driver.runCommand(t, command{Op: "serve", Count: visitCount})
	latestLossTime := time.Now()
	agent.waitForRetries(t)
	minLossAge := time.Since(latestLossTime)
	agent.isUnavailable.Store(false)

	actual := agent.takeExports(t, func(e exports) bool { return len(e.records) > 65_536 })
	refused, _ := agent.getBodies()
	require.Len(t, slices.Compact(refused), 1, "distinct bodies of the repeated request")
	require.Less(t, len(actual.spans), 200)
	for _, record := range actual.filterRecords("E") {
		require.True(t, strings.HasSuffix(record, " root 2 3 1"), "%q must count the dropped spans", record)
	}
	require.NotEmpty(t, actual.filterRecords("L"))
	ageMillis, err := strconv.ParseInt(actual.filterRecords("L")[0][2:], 10, 64)
	require.NoError(t, err)
	require.GreaterOrEqual(t, ageMillis, minLossAge.Milliseconds())
}

func TestWatermarkWaitsForTheBacklog(t *testing.T) {
	const visitCount, recordsPerVisit = 1000, 3 // Several batches.
	runForEachLoader(t, func(t *testing.T, l loader) {
		agent := startMockAgent(t)
		driver := l.startDriver(t, agent)
		agent.isUnavailable.Store(true)
		agent.waitForRetries(t)
		agent.takeRecords(t, 0)
		driver.runCommand(t, command{Op: "serve", Count: visitCount})
		agent.isUnavailable.Store(false)

		actual := agent.takeRecords(t, visitCount*recordsPerVisit).watermarks
		lastIndex := slices.IndexFunc(actual, func(request watermark) bool { return request.recordCount == visitCount*recordsPerVisit })
		require.Greater(t, lastIndex, 3)
		require.Positive(t, actual[0].millis)
		for _, earlier := range actual[:lastIndex] {
			require.Equal(t, actual[0].millis, earlier.millis)
		}
		require.Greater(t, actual[lastIndex].millis, actual[0].millis)
	})
}

func TestTriggerResults(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		agent := startMockAgentOnReservedPort(t)
		driver := l.startDriver(t, agent)
		traceID := driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindServer})["trace_id"]
		submitTrigger := func(span, name string) map[string]string {
			return driver.runCommand(t, command{Op: "trigger", Span: span, Name: name})
		}
		require.Equal(t, map[string]string{"code": "accepted", "message": "", "stored": "false"}, submitTrigger("a", `refusé "\`))
		require.Equal(t, "true", submitTrigger("a", "prompt")["stored"])
		_, bodies := agent.getBodies()
		triggerID := regexp.MustCompile(`"[0-9a-f]{16}"`).FindString(bodies[0])
		require.JSONEq(t, `{"trace_id": "`+traceID+`", "name": "refusé \"\\", "trigger_id": `+triggerID+`}`, bodies[0])
		require.NotContains(t, bodies[1], triggerID)
		require.Len(t, agent.takeRecords(t, 1).filterRecords("S "+traceID), 1)
		require.Equal(t, map[string]string{"code": "overloaded", "message": "load is 2", "stored": "false"}, submitTrigger("a", "storm"))
		require.Equal(t, "invalid", submitTrigger("", "slow")["code"])
		agent.Close()
		require.Equal(t, "unavailable", submitTrigger("a", "slow")["code"])
		driver.runCommand(t, command{Op: "end", Span: "a"})
		driver.waitForExit(t) // An unreachable agent must not keep the process alive.
	})
}

func TestInvalidSettingDisablesOnlyThePlugin(t *testing.T) {
	runForEachLoader(t, func(t *testing.T, l loader) {
		for name, value := range map[string]string{"RETRACE_AGENT_URL": "localhost:4318", "RETRACE_MAX_QUEUE_SIZE": "10k"} {
			agent := startMockAgent(t)
			driver := l.startDriver(t, agent, name+"="+value)
			driver.runCommand(t, command{Op: "serve", Count: 1})
			require.Equal(t, "unavailable", driver.runCommand(t, command{Op: "trigger", Name: "slow"})["code"])
			driver.waitForExit(t)
			require.Contains(t, readFile(t, driver.logPath), fmt.Sprintf("%s=%q is not", name, value))
			require.Len(t, agent.takeRecords(t, 0).uncountedSpans, 3)
		}
	})
}

func TestEncoderMatchesStockExporter(t *testing.T) {
	runForEachTransport(t, append(slices.Clone(loaders), newestNodeLoader), func(t *testing.T, l loader) {
		agent, backend := l.startAgent(t), startMockAgent(t)
		driver := l.startDriver(t, agent, "OTEL_EXPORTER_OTLP_ENDPOINT="+backend.URL, "OTEL_SPAN_ATTRIBUTE_COUNT_LIMIT=6")
		inbound := buildInboundHeaders("vendor=1")
		for _, start := range []command{
			{Span: "root"}, {Span: "child", Parent: "root"}, {Span: "arrays"}, {Span: "events"},
			{Span: "remote", Headers: inbound, Attributes: map[string]string{"a": "", "b": "", "c": "", "d": ""}},
			{Span: "linked", Link: &command{Headers: inbound}},
		} {
			start.Kind = kindServer
			for _, start.Op = range []string{"start", "set_all_fields", "end"} {
				driver.runCommand(t, start)
			}
		}
		driver.waitForExit(t)
		expected := backend.takeRecords(t, 0).spanDocuments
		require.Len(t, expected, 6)
		require.ElementsMatch(t, expected, agent.takeRecords(t, 0).spanDocuments)
	})
}

func TestPythonForkStartsItsOwnVisits(t *testing.T) {
	t.Parallel()
	agent := startMockAgent(t)
	driver := pythonLoader.startDriver(t, agent)
	driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindServer})
	driver.runCommand(t, command{Op: "serve_in_fork", Parent: "a", Count: 1})
	driver.runCommand(t, command{Op: "end", Span: "a"})
	driver.waitForExit(t)
	actual := agent.takeRecords(t, 0)
	require.Len(t, actual.spans, 4)
	require.Len(t, actual.records, 6)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(actual.records))), 5, "the parent repeats the S record of its child")
	require.Regexp(t, " local 2 3 1,E .* root 2 1 0$", strings.Join(actual.filterRecords("E"), ","))
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(actual.headers))), len(actual.headers), "distinct H records")
}

func TestPythonTriggersUnderGevent(t *testing.T) {
	runForEachTransport(t, []loader{pythonLoader}, func(t *testing.T, l loader) {
		agent := l.startAgent(t)
		driver := l.startDriver(t, agent, "OTEL_TRACES_EXPORTER=none") // gevent logs an error for the SDK's own thread.
		driver.runCommand(t, command{Op: "patch_with_gevent"})
		driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindServer})
		require.Equal(t, "accepted", driver.runCommand(t, command{Op: "trigger", Span: "a", Name: "slow"})["code"])
		driver.runCommand(t, command{Op: "serve_in_fork", Parent: "a", Count: 1}) // Its threads are greenlets.
		agent.takeExports(t, func(e exports) bool { return len(e.spans) == 3 })
		require.NotContains(t, readFile(t, driver.logPath), "Traceback")
	})
}

func TestPythonExportsUnderUWSGI(t *testing.T) {
	runForEachTransport(t, []loader{pythonLoader}, checkExportsUnderUWSGI)
}

func checkExportsUnderUWSGI(t *testing.T, l loader) {
	for _, options := range [][]string{{"--master"}, {"--master", "--lazy-apps"}} {
		t.Run(strings.Join(options, ""), func(t *testing.T) {
			t.Parallel()
			agent, directory, socketPath := l.startAgent(t), l.installDriver(t), t.TempDir()+"/http"
			arguments := stack.BuildCommand(stack.Python, stack.Plugin, directory, agent.URL, append(options, "--processes", "2",
				"--die-on-term", "--no-orphans", "--worker-reload-mercy", "10", "--http-socket", socketPath, "--virtualenv", directory+"/venv", "--wsgi-file", "testdata/python/wsgi.py")...)
			arguments[slices.Index(arguments, directory+"/venv/bin/python")] = directory + "/venv/bin/uwsgi"
			if l.usesQueue {
				arguments = slices.Insert(arguments, 0, "RETRACE_SOCKET="+agent.queue.Options.SocketPath)
			}
			server := startDriverProcess(t, arguments).process
			client := &http.Client{Timeout: testutil.Timeout / 4, Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "unix", socketPath)
			}}}
			for range 10 {
				testutil.WaitForSuccess(t, func() error {
					response, err := client.Get("http://uwsgi/")
					if err != nil {
						return err
					}
					return response.Body.Close()
				})
			}
			actual := agent.takeRecords(t, 20)
			require.Len(t, actual.spans, 10)
			require.NoError(t, server.Process.Signal(syscall.SIGTERM))
			require.NoError(t, server.Wait())
			last := agent.takeRecords(t, 0)
			require.Empty(t, append(actual.uncountedSpans, last.uncountedSpans...))
			require.Equal(t, l.usesQueue, len(actual.headers) == 0)
			lastWatermarks := map[string]int64{}
			for index, request := range append(actual.watermarks, last.watermarks...) {
				lastWatermarks[strings.Fields(append(actual.headers, last.headers...)[index])[2]] = request.millis
			}
			for processID, millis := range lastWatermarks {
				require.Zero(t, millis, "process %s sent no final export", processID)
			}
		})
	}
}

func TestInboundBreadcrumbIsRemovedOrReportedAsKept(t *testing.T) {
	carriers := map[string]map[string]bool{ // Whether the plug-in can write to the carrier.
		"java_agent": {"map": true, "read_only": false, "tomcat": true, "netty": true},
		"java_sdk":   {"map": true, "read_only": false},
		"python":     {"map": true, "read_only": false, "read_only_dict": false, "wsgi": true, "asgi": true},
		"node":       {"map": true, "read_only": false, "buffers": true, "metadata": true},
	}
	runForEachLoader(t, func(t *testing.T, l loader) {
		agent := startMockAgent(t)
		driver := l.startDriver(t, agent, "TMPDIR="+t.TempDir())
		for name, isWritable := range carriers[l.name] {
			inbound := buildInboundHeaders("a=1,retrace=" + inboundBreadcrumb + ",b=2")
			expectedHeader, expectedBreadcrumb := "a=1,b=2", inboundBreadcrumb
			if !isWritable {
				expectedHeader, expectedBreadcrumb = inbound["tracestate"], inboundBreadcrumb+":k"
			}
			require.Equal(t, expectedHeader, driver.runCommand(t, command{Op: "receive", Name: name, Headers: inbound})["tracestate"], name)
			actual := agent.takeExports(t, func(e exports) bool { return len(e.filterRecords("E "+inboundTraceID)) > 0 })
			require.Regexp(t, " "+expectedBreadcrumb+"$", actual.filterRecords("E " + inboundTraceID)[0], name)
		}
	})
}
