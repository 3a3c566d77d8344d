package runner

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/sim/checker"
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// gatherTimeout is how long after the first machine's answers the exchange continues without a missing machine.
	gatherTimeout   = 20 * time.Second
	exchangeTimeout = 2 * gatherTimeout
)

// triggerAnswers is what some machines learned about their triggers and faults. After the drain each machine sends its own to
// machine 0 and receives the union, so that any machine can check any request.
type triggerAnswers struct {
	MachineIndexes []int                   `json:"machine_indexes"`
	Lateness       report.Lateness         `json:"lateness"`
	Faults         []report.Fault          `json:"faults"`
	Losses         []checker.FirstReadLoss `json:"losses"`
	Ledger         []byte                  `json:"ledger"`
}

// getExchangePath keeps a machine of another run out of the exchange.
func getExchangePath(startUnixS int64) string { return fmt.Sprintf("/runs/%d/answers", startUnixS) }

// exchangeHandler is machine 0's side of the exchange.
type exchangeHandler struct {
	machineCount int
	token        string
	gathering    context.Context // Ends once all machines have sent their answers, or one has waited for gatherTimeout.
	endGathering func()
	getUnion     func() triggerAnswers

	mutex   sync.Mutex
	union   triggerAnswers // Without Ledger.
	answers *ledger.Ledger
}

func newExchangeHandler(ctx context.Context, machineCount, requestCount int, token string) *exchangeHandler {
	h := &exchangeHandler{machineCount: machineCount, token: token, answers: ledger.New(requestCount)}
	h.gathering, h.endGathering = context.WithCancel(ctx)
	h.getUnion = sync.OnceValue(func() triggerAnswers {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		union := h.union
		union.Ledger = h.answers.Encode()
		return union
	})
	return h
}

func (h *exchangeHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if h.token != "" && subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+h.token)) == 0 {
		http.Error(writer, "the bearer token differs from that of machine 0", http.StatusUnauthorized)
		return
	}
	var added triggerAnswers
	if !httpapi.ReadJSON(writer, request, maxBodyBytes, &added) {
		return
	}
	if err := h.addAnswers(added); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	wait.Sleep(h.gathering, gatherTimeout)
	h.endGathering()
	httpapi.WriteJSON(writer, http.StatusOK, h.getUnion())
}

// addAnswers ignores a repeated request.
func (h *exchangeHandler) addAnswers(added triggerAnswers) error {
	if indexes := added.MachineIndexes; len(indexes) != 1 || indexes[0] < 0 || indexes[0] >= h.machineCount {
		return fmt.Errorf("machine_indexes is %v, expected one index below %d", indexes, h.machineCount)
	}
	if err := h.answers.MergeEncoded(added.Ledger); err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if index := added.MachineIndexes[0]; !slices.Contains(h.union.MachineIndexes, index) {
		h.union.Lateness.Merge(&added.Lateness)
		h.union.Faults, h.union.Losses = append(h.union.Faults, added.Faults...), append(h.union.Losses, added.Losses...)
		if h.union.MachineIndexes = append(h.union.MachineIndexes, index); len(h.union.MachineIndexes) == h.machineCount {
			h.endGathering()
		}
	}
	return nil
}

// serveExchange listens on --exchange-address. stop waits for the responses that are being sent, unless ctx has ended.
func (r *run) serveExchange(ctx context.Context) (stop func(), err error) {
	listener, err := net.Listen("tcp", r.options.ExchangeAddress)
	if err != nil {
		return nil, fmt.Errorf("listen on --exchange-address: %w", err)
	}
	mux := http.NewServeMux()
	mux.Handle("POST "+getExchangePath(r.options.StartUnixS), newExchangeHandler(ctx, r.options.Machine.Count, r.workload.TriggeredCount, r.api.token))
	server := transport.NewHTTPServer(mux, false)
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) }) // After a failure, each machine reports that its exchange failed.
	return func() {
		ctx, cancel := context.WithTimeout(ctx, gatherTimeout)
		defer cancel()
		if server.Shutdown(ctx) != nil {
			server.Close()
		}
		serving.Wait()
	}, nil
}

// exchangeAnswers adds the other machines' answers to the ledger, and returns the union of own and their other fields.
func (r *run) exchangeAnswers(ctx context.Context, own triggerAnswers) (triggerAnswers, error) {
	own.MachineIndexes, own.Ledger = []int{r.options.Machine.Index}, r.answers.Encode()
	union, err := r.postAnswers(ctx, own)
	if err != nil {
		return own, err
	}
	err = r.answers.MergeEncoded(union.Ledger)
	if count := len(union.MachineIndexes); err == nil && count < r.options.Machine.Count {
		err = fmt.Errorf("only %d of %d machines sent theirs within %v", count, r.options.Machine.Count, gatherTimeout)
	}
	return union, err
}

func (r *run) postAnswers(ctx context.Context, own triggerAnswers) (union triggerAnswers, err error) {
	body, err := json.Marshal(own)
	if err != nil {
		return union, err
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	for {
		response, err := r.api.sendRequest(ctx, http.MethodPost, "http://"+r.options.ExchangeAddress+getExchangePath(r.options.StartUnixS), body)
		if err == nil {
			err = json.Unmarshal(response, &union)
		}
		if err == nil || !wait.Sleep(ctx, readRetryInterval) {
			return union, err
		}
	}
}
