package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/attribute"
	oteltrace "go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/system/wait"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk"
)

// codedTrace is a trace of one span that is large enough for erasure coding.
type codedTrace struct {
	ctx        context.Context
	id         client.TraceID
	name, body string
}

func generateBody() string {
	var body strings.Builder
	for body.Len() < 30_000 {
		body.WriteString(rand.Text())
	}
	return body.String()
}

func recordCodedTrace(ctx context.Context, provider *sdk.Provider) codedTrace {
	name, body := rand.Text(), generateBody()
	ctx, span := provider.Tracer("test").Start(ctx, name, oteltrace.WithAttributes(attribute.String("body", body)))
	span.End()
	return codedTrace{ctx, client.TraceID(span.SpanContext().TraceID()), name, body}
}

// storeCodedTraces returns count finished traces of the first agent, each in a segment of its own.
func storeCodedTraces(t *testing.T, cluster *localcluster.Cluster, count int) []codedTrace {
	t.Helper()
	provider, traces := connectLibrary(t, cluster.Agents[0]), make([]codedTrace, count)
	for index := range traces {
		traces[index] = recordCodedTrace(t.Context(), provider)
		testutil.WaitForSuccess(t, func() error { return provider.Trigger(traces[index].ctx, "slow") })
		requireCodedTraces(t, cluster.Coordinators[0], traces[index:index+1])
	}
	return traces
}

// storageLoad triggers codedTraces in the background.
type storageLoad struct {
	t    *testing.T
	stop func()

	mutex    sync.Mutex
	accepted []codedTrace
}

func startStorageLoad(t *testing.T, provider *sdk.Provider) *storageLoad {
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	load := &storageLoad{t: t, stop: func() {
		cancel()
		workers.Wait()
	}}
	t.Cleanup(load.stop)
	for range 3 {
		workers.Go(func() {
			// The interval grows with the count, because tests read all traces and files: on a slow machine they would never catch up.
			for wait.Sleep(ctx, 40*time.Millisecond*time.Duration(1+len(load.listAccepted())/200)) {
				if trace := recordCodedTrace(ctx, provider); provider.Trigger(trace.ctx, "load") == nil {
					load.mutex.Lock()
					load.accepted = append(load.accepted, trace)
					load.mutex.Unlock()
				}
			}
		})
	}
	return load
}

func (l *storageLoad) listAccepted() []codedTrace {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clip(l.accepted)
}

// waitForMore returns all accepted traces, once count more are accepted.
func (l *storageLoad) waitForMore(count int) []codedTrace {
	l.t.Helper()
	expected := len(l.listAccepted()) + count
	testutil.WaitUntil(l.t, "more triggers are accepted", func() bool { return len(l.listAccepted()) >= expected })
	return l.listAccepted()
}

func requireCodedTraces(t *testing.T, coordinator *localcluster.Node, expected []codedTrace) {
	t.Helper()
	for _, trace := range expected {
		actual := waitForTrace(t, coordinator, trace.id)
		requireTrace(t, actual, client.StatusComplete, trace.name)
		require.True(t, bytes.Contains(actual.ResourceSpans, []byte(trace.body)), "trace %s has its attribute", trace.id)
	}
}

// listFilesContaining returns the files in the nodes' data directories that contain text.
func listFilesContaining(text string, nodes ...*localcluster.Node) (paths []string) {
	for _, node := range nodes {
		_ = filepath.WalkDir(node.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}

func checkTraceIsAbsent(t *testing.T, coordinator *localcluster.Node, id client.TraceID) error {
	if _, err := coordinator.Client.GetTrace(t.Context(), id); !client.HasStatus(err, http.StatusNotFound) {
		return fmt.Errorf("read of trace %s has the error %q, expected status 404", id, fmt.Sprint(err))
	}
	return nil
}
