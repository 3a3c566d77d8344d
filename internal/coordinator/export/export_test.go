package export

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/dalmora-pay/retrace/internal/localcluster/testserver"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func requireEqual(t *testing.T, actual, expected []string) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Errorf("destination has the spans\n%.80q\nexpected\n%.80q", actual, expected)
	}
}

func TestEachSpanIsSentOnceWithItsCompleteness(t *testing.T) {
	t.Parallel()
	source, destination := newTestSource(), startDestination(t, acceptAll)
	source.addRevision(model.TraceID{1}, model.StatusCollecting, "early")
	source.addRevision(model.TraceID{1}, model.StatusIncomplete, "final")
	source.addRevision(model.TraceID{1}, model.StatusIncomplete)
	source.addRevision(model.TraceID{1}, model.StatusComplete, "late")
	source.addRevision(model.TraceID{1}, model.StatusIncomplete)
	source.addRevision(model.TraceID{2}, model.StatusIncomplete)
	source.addRevision(model.TraceID{2}, model.StatusComplete)
	source.exportAll(t, destination.url)
	requireEqual(t, destination.describeSpans("service.name", "retrace.triggers", "retrace.revision", "retrace.status", "retrace.missing"), []string{
		"early|checkout|slow|2|incomplete|agent-9=evicted",
		"final|checkout|slow|2|incomplete|agent-9=evicted",
		"late|checkout|slow|4|complete|",
		"retrace.status|retrace|slow|5|incomplete|agent-9=evicted",
		"retrace.status|retrace|slow|1|incomplete|agent-9=evicted",
		"retrace.status|retrace|slow|2|complete|",
	})
}

func TestSpansThatReturnFromTheDestinationAreNotExportedAgain(t *testing.T) {
	t.Parallel()
	source, destination := newTestSource(), startDestination(t, acceptAll)
	source.addRevision(model.TraceID{1}, model.StatusComplete, "original")
	source.resource = append(source.resource, encodeResource(newAttribute(revisionKey, "1"))...)
	source.addRevision(model.TraceID{1}, model.StatusComplete, "returned")
	source.exportAll(t, destination.url)
	requireEqual(t, destination.describeSpans(), []string{"original"})
}

func TestLargeTraceWithInvalidUTF8IsSplit(t *testing.T) {
	t.Parallel()
	source, destination := newTestSource(), startDestination(t, acceptAll)
	source.addRevision(model.TraceID{1}, model.StatusComplete, slices.Repeat([]string{strings.Repeat("a\xff", 50_000)}, 50)...)
	source.exportAll(t, destination.url)
	requireEqual(t, destination.describeSpans(), slices.Repeat([]string{strings.Repeat("a\uFFFD", 50_000)}, 50))
}

func TestOutageLosesNothing(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusUnauthorized, http.StatusBadRequest, http.StatusInternalServerError} {
		requestCount := 0
		source, destination := newTestSource(), startDestination(t, func([]receivedSpan) int {
			if requestCount++; requestCount <= 3 {
				return status
			}
			return http.StatusOK
		})
		source.addRevision(model.TraceID{1}, model.StatusComplete, "only")
		source.exportAll(t, destination.url)
		requireEqual(t, destination.describeSpans(), []string{"only"})
	}
}

func TestRefusedSpanAndUndecodableTraceBlockNoOther(t *testing.T) {
	t.Parallel()
	source, destination := newTestSource(), startDestination(t, func(spans []receivedSpan) int {
		if slices.ContainsFunc(spans, func(span receivedSpan) bool { return span.name == "refused" }) {
			return http.StatusBadRequest
		}
		return http.StatusOK
	})
	source.addRevision(model.TraceID{1}, model.StatusComplete, "a", "b", "refused", "c")
	source.addRevision(model.TraceID{2}, model.StatusComplete, "undecodable")
	source.finished[1][0].Manifest = nil
	source.addRevision(model.TraceID{3}, model.StatusComplete, "d")
	source.exportAll(t, destination.url)
	requireEqual(t, destination.describeSpans(), []string{"a", "b", "c", "d"})
}

type jaegerTag struct{ Key, Value string }

// checkJaegerTrace returns nil if Jaeger has the whole trace, with its service and its incompleteness.
func checkJaegerTrace(url string, expectedSpanCount int) error {
	response, err := http.Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var body struct {
		Data [1]struct {
			Spans     []struct{}
			Processes map[string]struct {
				ServiceName string
				Tags        []jaegerTag
			}
		}
	}
	if err := json.NewDecoder(response.Body).Decode(&body); err != nil {
		return err
	}
	spanCount, process := len(body.Data[0].Spans), body.Data[0].Processes["p1"]
	if spanCount != expectedSpanCount || process.ServiceName != "checkout" ||
		!slices.Contains(process.Tags, jaegerTag{"retrace.status", "incomplete"}) ||
		!slices.Contains(process.Tags, jaegerTag{"retrace.missing", "agent-9=evicted"}) {
		return fmt.Errorf("trace has %d of %d spans and the process %+v", spanCount, expectedSpanCount, process)
	}
	return nil
}

// The first export starts before Jaeger listens, so it also passes through an outage.
func TestExportToJaeger(t *testing.T) {
	t.Parallel()
	jaeger := testserver.StartJaeger(t)
	spanNames := append(slices.Repeat([]string{strings.Repeat("x", 5000)}, 1000), "invalid \xff")
	for index, endpoint := range []string{jaeger.OTLPHTTPURL, jaeger.OTLPGRPCURL} {
		source, id := newTestSource(), model.TraceID{1, byte(index)}
		source.addRevision(id, model.StatusIncomplete, spanNames...)
		source.exportAll(t, endpoint)
		testutil.WaitForSuccess(t, func() error { return checkJaegerTrace(jaeger.QueryURL+"/api/traces/"+id.String(), len(spanNames)) })
	}
}
