// Command readbench measures reads and searches on a local cluster of three coordinators, and their effect on memory and
// on the acceptance of triggers. It needs Linux and about 4 GB. See journal/read-budget.md.
//
//	go run ./test/readbench bin/retrace
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/localcluster"
)

const (
	phaseDuration = 5 * time.Second
	searcherCount = 32
)

type benchmark struct {
	*localcluster.Cluster
	httpClient *http.Client
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: readbench RETRACE_BINARY")
	}
	directory, err := os.MkdirTemp("/dev/shm", "retrace-readbench-")
	panicOnError(err)
	defer os.RemoveAll(directory)
	cluster, err := localcluster.Start(context.Background(), localcluster.Options{
		Binary: os.Args[1], DataDirectory: directory, Coordinators: 3, HostNames: []string{"host"}, BufferBytes: 2 * bytesize.GB,
	})
	panicOnError(err)
	defer cluster.Close()
	b := benchmark{cluster, cluster.Coordinators[0].Client.HTTPClient}
	smallID := b.storeTraces(30_000, 4, 100)
	b.measureAcceptance(0)
	b.measureAcceptance(searcherCount)
	fullID := b.storeTraces(1000, 200, 400)
	for _, prefix := range []string{"/api/v1/traces/", "/jaeger/api/traces/", "/tempo/api/traces/"} {
		fmt.Printf("%s: 4 spans %v, 100 KB %v\n", prefix, b.measureLatency(prefix+smallID), b.measureLatency(prefix+fullID))
	}
	fmt.Printf("search: 50 results %v, 1000 results %v\n", b.measureLatency("/api/v1/traces"), b.measureLatency("/api/v1/traces?limit=1000"))
	b.measureMemory("8 Jaeger searches", 8, "/jaeger/api/traces?limit=1000")
	b.measureMemory("one read of 240 MB", 1, "/api/v1/traces/"+b.storeTraces(1, 240_000, 900))
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

func (b benchmark) sendRequest(method, url string, body io.Reader) {
	request, err := http.NewRequestWithContext(context.Background(), method, url, body)
	panicOnError(err)
	request.Header.Set("Content-Type", "application/x-protobuf")
	response, err := b.httpClient.Do(request)
	panicOnError(err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	if panicOnError(err); response.StatusCode != http.StatusOK {
		panic(fmt.Sprintf("%s %s: %s", method, url, response.Status))
	}
}

func (b benchmark) timeRead(path string) time.Duration {
	start := time.Now()
	b.sendRequest(http.MethodGet, b.Coordinators[0].APIURL+path, nil)
	return time.Since(start)
}

func getPercentile(durations []time.Duration, percent int) time.Duration {
	slices.Sort(durations)
	return durations[len(durations)*percent/100].Round(10 * time.Microsecond)
}

func (b benchmark) measureLatency(path string) time.Duration {
	var durations []time.Duration
	for range 50 {
		durations = append(durations, b.timeRead(path))
	}
	return getPercentile(durations, 50)
}

// measureAcceptance sends 500 triggers/s while clients repeat a search.
func (b benchmark) measureAcceptance(clientCount int) {
	var running sync.WaitGroup
	var searchCount atomic.Int64
	start := time.Now()
	for range clientCount {
		running.Go(func() {
			for ; time.Since(start) < phaseDuration; searchCount.Add(1) {
				b.timeRead("/api/v1/traces?service=web&limit=1000")
			}
		})
	}
	const interval = 2 * time.Millisecond
	durations := make([]time.Duration, phaseDuration/interval)
	for index := range durations {
		time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
		running.Go(func() {
			id := b.sendSpans(1, 100)
			sentAt := time.Now()
			b.triggerTrace(id)
			durations[index] = time.Since(sentAt)
		})
	}
	running.Wait()
	fmt.Printf("%d searchers: %.0f searches/s, acceptance p50 %v, p99 %v\n",
		clientCount, float64(searchCount.Load())/time.Since(start).Seconds(), getPercentile(durations, 50), getPercentile(durations, 99))
}

// measureMemory restarts the coordinator to reset its peak, and then reads path concurrently.
func (b benchmark) measureMemory(title string, clientCount int, path string) {
	node := b.Coordinators[0]
	node.Stop()
	panicOnError(node.Start())
	panicOnError(localcluster.WaitUntilReady(context.Background(), node))
	readStatus := func() procfs.ProcStatus {
		process, err := procfs.NewProc(node.GetPID())
		panicOnError(err)
		status, err := process.NewStatus()
		panicOnError(err)
		return status
	}
	var running sync.WaitGroup
	idleBytes, start := readStatus().VmRSS, time.Now()
	for range clientCount {
		running.Go(func() { b.timeRead(path) })
	}
	running.Wait()
	fmt.Printf("%s: %.2f s, from %d MB to a peak of %d MB\n", title, time.Since(start).Seconds(), idleBytes/bytesize.MB, readStatus().VmHWM/bytesize.MB)
}
