package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/sdk"
)

const (
	serviceKey      = "service.name"
	payloadKey      = "payload"
	maxCallDepth    = 2
	maxCallCount    = 2 // Per visit.
	maxPayloadBytes = 200
	// A large payload exceeds what a pin returns inline, so the coordinator must fetch it.
	maxLargePayloadBytes = 40_000
	maxExportDelay       = 5900 * time.Millisecond // Just below exportWait.
	maxVisitDelay        = 3 * time.Second         // Longer than the wait for a collecting revision.
	maxRepeatDelay       = 10 * time.Second
	maxReopenDelay       = 30 * time.Second
	maxReopenCount       = 3
	maxDeletionDelay     = 8 * time.Second
	maxSearchDelay       = 20 * time.Second
	maxPollInterval      = time.Second

	untriggeredProbability  = 0.1
	earlyTriggerProbability = 0.2 // The trigger precedes the calls of the root visit.
	repeatProbability       = 0.2 // Of a second trigger, and of a second export of the same OTLP spans.
	lateSpanProbability     = 0.3
	reopenProbability       = 0.15
	indirectProbability     = 0.1
	unrecordedProbability   = 0.1 // Only traceparent passes.
	redeliveryProbability   = 0.3 // Of an indirect call.
	slowVisitProbability    = 0.1
	serviceProbability      = 0.15 // Of a callee, if the client has services.
	deletionProbability     = 0.03
	searchProbability       = 0.3
	stormNameProbability    = 0.6 // Of the first trigger, if the client sends a storm.
	largePayloadProbability = 0.002
	// delayedExportProbability is that of an OTLP request with batching exporters, and then of a delay of each export.
	delayedExportProbability = 0.7
)

// request is one simulated request: a tree of visits that depends only on the seed and the request's index.
type request struct {
	*client
	random        *rand.Rand // Used only by the goroutine of execute.
	traceID       sdk.TraceID
	start         time.Duration
	inputs        []input // Each visit draws one.
	visited       []*agent
	triggers      sync.WaitGroup
	isAccepted    atomic.Bool
	triggerEarly  bool
	delaysExports bool
	exports       sync.WaitGroup
	// isDeleting is set before the first attempt of a deletion.
	isDeleting atomic.Bool
}

func newRequest(c *client, index uint64) *request {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], c.seed)
	binary.LittleEndian.PutUint64(seed[8:], index)
	r := &request{client: c, start: c.getElapsed(), random: rand.New(rand.NewChaCha8(seed))}
	r.traceID = sdk.TraceID(r.drawBytes(len(r.traceID)))
	switch {
	case len(c.libraryAgents) == 0:
		r.inputs = []input{inputStock, inputPlugin}
	case !r.drawBool(c.otlpShare):
		r.inputs = []input{inputLibrary}
	default:
		r.inputs = drawElement(r.random, [][]input{{inputStock}, {inputLibrary, inputPlugin}, {inputLibrary, inputPlugin, inputStock}})
	}
	return r
}

func (r *request) drawBool(probability float64) bool { return r.random.Float64() < probability }

func (r *request) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}

func (r *request) drawBytes(count int) []byte {
	bytes := make([]byte, count)
	for index := range bytes {
		bytes[index] = byte(r.random.Uint32())
	}
	return bytes
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func (r *request) execute(ctx context.Context) {
	isTriggered := !r.drawBool(untriggeredProbability)
	r.triggerEarly = isTriggered && r.drawBool(earlyTriggerProbability)
	r.delaysExports = r.drawBool(delayedExportProbability)
	defer r.exports.Wait()
	root := r.drawVisit()
	rootID := r.runVisit(ctx, root)
	if isTriggered && !r.triggerEarly {
		r.startTrigger(ctx, r.drawFirstName("ended"))
	}
	if isTriggered {
		defer r.startReaders(ctx).Wait()
	}
	if isTriggered && r.drawBool(repeatProbability) {
		time.Sleep(r.drawDuration(maxRepeatDelay) >> r.random.IntN(12))
		r.startTrigger(ctx, "repeated")
	}
	if r.triggers.Wait(); !r.isAccepted.Load() {
		return
	}
	if r.drawBool(lateSpanProbability) && r.getElapsed() < r.duration {
		r.runLateVisit(ctx, &visit{host: root.host, input: root.input}, rootID)
	}
	if r.drawBool(reopenProbability) {
		r.reopenTrace(ctx, rootID)
	}
}

// drawFirstName lets a share of the requests be deferred with the storm, because a rare name hardly ever is.
func (r *request) drawFirstName(name string) string {
	if r.stormPerSecond > 0 && r.drawBool(stormNameProbability) {
		return stormName
	}
	return name
}

// startReaders searches for the trace and deletes it, each with some probability. It has its own random numbers, so
// that the visits and triggers of a seed do not depend on it.
func (r *request) startReaders(ctx context.Context) *sync.WaitGroup {
	var readers sync.WaitGroup
	random := rand.New(rand.NewPCG(r.seed, binary.LittleEndian.Uint64(r.traceID[:])))
	drawDelay := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	deletionDelay, searchDelay := drawDelay(maxDeletionDelay)>>random.IntN(8), drawDelay(maxSearchDelay)
	coordinatorIndex, variant := random.IntN(len(r.coordinatorURLs)), random.Int()
	if random.Float64() < deletionProbability && r.deletesTraces {
		readers.Go(func() {
			time.Sleep(deletionDelay)
			r.deleteTrace(ctx, coordinatorIndex)
		})
	}
	if random.Float64() < searchProbability && r.getElapsed()+searchDelay < r.duration {
		readers.Go(func() {
			time.Sleep(searchDelay)
			r.searchBetweenReads(ctx, coordinatorIndex, variant)
		})
	}
	return &readers
}

func (c *client) getCoordinatorURL(index int) string {
	return c.coordinatorURLs[index%len(c.coordinatorURLs)]
}

// deleteTrace asks the coordinators in turn until one has confirmed the deletion.
func (r *request) deleteTrace(ctx context.Context, coordinatorIndex int) {
	r.isDeleting.Store(true)
	start := r.getElapsed()
	for ; ; time.Sleep(maxPollInterval) {
		coordinatorIndex++
		url := r.getCoordinatorURL(coordinatorIndex)
		result, _ := r.sendRequest(ctx, url, http.MethodDelete, url+"/api/v1/traces/"+r.traceID.String(), r.adminToken, "", nil)
		if result.Status == http.StatusNoContent || r.isPastDrain() {
			result.Start = start
			r.record.appendEvent(event{TraceID: r.traceID.String(), Deletion: &result})
			r.recordRead(ctx, r.getCoordinatorURL(coordinatorIndex+1))
			return
		}
	}
}

// reopenTrace sends late spans and triggers at intervals in which hosts may forget the finished trace.
func (r *request) reopenTrace(ctx context.Context, rootID []byte) {
	defer r.triggers.Wait()
	for index := range maxReopenCount {
		delay := r.drawDuration(maxReopenDelay)
		if r.getElapsed()+delay > r.duration {
			return
		}
		time.Sleep(delay)
		hasLateVisit := r.drawBool(0.5)
		if hasLateVisit {
			r.runLateVisit(ctx, r.drawVisit(), rootID)
		}
		if !hasLateVisit || r.drawBool(0.5) {
			r.startTrigger(ctx, fmt.Sprint("reopened_", index))
		}
	}
}

func (r *request) runLateVisit(ctx context.Context, late *visit, parentID []byte) {
	late.inbound, late.depth, late.isUnreferenced = sdk.CallContext{TraceID: r.traceID, ParentSpanID: [8]byte(parentID)}, maxCallDepth, true
	r.runVisit(ctx, late)
}

// pollUntilFinished records the first status after a trigger. It asks the coordinators in turn, from coordinatorIndex.
func (r *request) pollUntilFinished(ctx context.Context, coordinatorIndex int) {
	for interval := 20 * time.Millisecond; !r.isPastDrain(); interval = min(2*interval, maxPollInterval) {
		time.Sleep(interval)
		coordinatorIndex++
		if read := r.recordRead(ctx, r.getCoordinatorURL(coordinatorIndex)); read.isFinished() || read.Status == http.StatusNotFound && r.isDeleting.Load() {
			return
		}
	}
}

// startTrigger submits a trigger in the background: to a coordinator, or to a visited host over HTTP or the library.
// Directly after an acceptance it reads the trace from every coordinator, and then polls it.
func (r *request) startTrigger(ctx context.Context, name string) {
	host, coordinatorIndex, route := drawElement(r.random, r.visited), r.random.IntN(len(r.coordinatorURLs)), r.random.IntN(4)
	coordinatorURL := r.coordinatorURLs[coordinatorIndex]
	r.triggers.Go(func() {
		var trigger *triggerEvent
		switch {
		case route == 0:
			trigger = r.postTrigger(ctx, coordinatorURL, coordinatorURL, r.traceID.String(), name)
		case route == 1 || host.provider == nil:
			trigger = r.postTrigger(ctx, host.host, host.url, r.traceID.String(), name)
		default:
			trigger = r.triggerThroughLibrary(host, name)
		}
		r.record.appendEvent(event{TraceID: r.traceID.String(), Trigger: trigger})
		if trigger.Status == http.StatusAccepted {
			r.isAccepted.Store(true)
			for _, url := range r.coordinatorURLs {
				r.triggers.Go(func() { r.recordRead(ctx, url) })
			}
			r.pollUntilFinished(ctx, coordinatorIndex)
		}
	})
}

func (r *request) triggerThroughLibrary(host *agent, name string) *triggerEvent {
	trigger := &triggerEvent{exchange: exchange{Node: host.host, Start: r.getElapsed()}, Name: name}
	type answer struct {
		result sdk.TriggerResult
		err    error
	}
	answers := make(chan answer, 1)
	host.provider.SubmitTriggerWithResult(r.traceID, name, 0, func(_ sdk.TraceID, _ uint64, result sdk.TriggerResult, err error) { answers <- answer{result, err} })
	select {
	case received := <-answers:
		trigger.Status = convertTriggerError(received.err)
		trigger.Unstored = received.err == nil && !received.result.Stored
	case <-time.After(requestTimeout):
		trigger.Error = "the library did not call the callback"
	}
	trigger.End = r.getElapsed()
	return trigger
}

func convertTriggerError(err error) (status int) {
	switch {
	case err == nil:
		return http.StatusAccepted
	case errors.Is(err, sdk.ErrOverloaded), errors.Is(err, sdk.ErrStorageFull):
		return http.StatusTooManyRequests
	case errors.Is(err, sdk.ErrUnavailable):
		return http.StatusServiceUnavailable
	default:
		return http.StatusBadRequest
	}
}

func (r *request) recordRead(ctx context.Context, url string) *readEvent {
	read := r.readTrace(ctx, url, r.traceID.String())
	r.record.appendEvent(event{TraceID: r.traceID.String(), Read: read})
	return read
}
