package runner

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/exchange"
	"github.com/dalmora-pay/retrace/internal/sim/hostlog"
	"github.com/dalmora-pay/retrace/internal/sim/report"
)

// The values that the machines of a run exchange, in the order of their use. Only machine 0 writes topology, start and union.
const (
	valueTopology = "topology"
	valueReady    = "readiness"
	valueStart    = "start"
	valueHostLog  = "host-log"
	valueAnswers  = "answers"
	valueUnion    = "union"
	valueResult   = "result"
)

// The time from machine 0's choice of a start time until that time.
const (
	sharedStartDelay     = time.Second
	startDelayPerMachine = 3 * time.Millisecond
)

// triggerAnswers is what some machines learned about their triggers and faults. After the drain each machine receives
// the union, so that any machine can check any request.
type triggerAnswers struct {
	Lateness    report.Lateness
	Faults      []report.Fault
	Ledger      []byte
	LostIndexes []int // Of the machines that the union lacks.
}

// startDecision lets no machine start unless all are ready.
type startDecision struct {
	Start       time.Time
	LostIndexes []int
}

func (r *run) openExchange(token string) (err error) {
	identity, err := json.Marshal([]any{r.result.Run, r.options.StartUnixS})
	if err != nil {
		return err
	}
	runID := fmt.Sprintf("%.8x", sha256.Sum256(identity))
	r.exchange, err = exchange.Open(exchange.Options{Machine: r.options.Machine, Address: r.options.ExchangeAddress, RunID: runID, Token: token})
	if err != nil {
		return fmt.Errorf("listen on --exchange-address: %w", err)
	}
	return nil
}

func decodeValue(encoded []byte, value any) error {
	return gob.NewDecoder(bytes.NewReader(encoded)).Decode(value)
}

func (r *run) writeValue(ctx context.Context, name string, value any) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(value); err != nil {
		return err
	}
	return r.exchange.WriteValue(ctx, name, encoded.Bytes())
}

// broadcastValue sets value on all machines to what compute sets it to on machine 0.
func (r *run) broadcastValue(ctx context.Context, name string, value any, compute func() error) error {
	if r.options.Machine.Index == 0 {
		if err := compute(); err != nil || r.exchange == nil {
			return err
		}
		return r.writeValue(ctx, name, value)
	}
	encoded, err := r.exchange.ReadValue(ctx, name, 0)
	if err != nil {
		return fmt.Errorf("read the %s from machine 0: %w", name, err)
	}
	return decodeValue(encoded, value)
}

// agreeOnStart returns the start of the warmup, once every machine is ready.
func (r *run) agreeOnStart(ctx context.Context) (time.Time, error) {
	var decision startDecision
	err := r.exchange.WriteValue(ctx, valueReady, nil)
	if err == nil {
		err = r.broadcastValue(ctx, valueStart, &decision, func() (err error) {
			decision.LostIndexes, err = r.exchange.ReadValues(ctx, valueReady, func(int, []byte) error { return nil })
			decision.Start = time.Now().Add(sharedStartDelay + time.Duration(r.options.Machine.Count)*startDelayPerMachine)
			return err
		})
	}
	if err == nil && len(decision.LostIndexes) > 0 {
		err = fmt.Errorf("machines %v did not become ready", decision.LostIndexes)
	}
	return decision.Start, err
}

// exchangeAnswers adds the other machines' answers to the ledger, and returns the union of own and their other fields.
func (r *run) exchangeAnswers(ctx context.Context, own triggerAnswers) (union triggerAnswers, err error) {
	own.Ledger = r.answers.Encode()
	encodedLog, err := r.hostLog.Encode()
	if err != nil {
		return own, err
	}
	if err := errors.Join(r.exchange.WriteValue(ctx, valueHostLog, encodedLog), r.writeValue(ctx, valueAnswers, own)); err != nil {
		return own, err
	}
	if err := r.broadcastValue(ctx, valueUnion, &union, func() error { return r.combineAnswers(ctx, &union) }); err != nil {
		return own, err
	}
	if err = r.answers.MergeEncoded(union.Ledger); err == nil && len(union.LostIndexes) > 0 {
		err = fmt.Errorf("machines %v sent none", union.LostIndexes)
	}
	return union, err
}

func (r *run) combineAnswers(ctx context.Context, union *triggerAnswers) (err error) {
	union.LostIndexes, err = r.exchange.ReadValues(ctx, valueAnswers, func(_ int, encoded []byte) error {
		var added triggerAnswers
		if err := decodeValue(encoded, &added); err != nil {
			return err
		}
		union.Lateness.Merge(&added.Lateness)
		union.Faults = append(union.Faults, added.Faults...)
		return r.answers.MergeEncoded(added.Ledger)
	})
	union.Ledger = r.answers.Encode()
	return err
}

// newHostLogReader returns a function that finds the log of a host's machine. It downloads each log once, when it is
// first needed. A log that is not available is empty, and makes the run invalid.
func (r *run) newHostLogReader(ctx context.Context) func(host int) *hostlog.Log {
	readers := make([]func() *hostlog.Log, r.options.Machine.Count)
	for index := range readers {
		readers[index] = sync.OnceValue(func() *hostlog.Log {
			if index == r.options.Machine.Index {
				return r.hostLog
			}
			encoded, err := r.exchange.ReadValue(ctx, valueHostLog, index)
			decoded, decodeErr := hostlog.Decode(encoded)
			if err = cmp.Or(err, decodeErr); err != nil {
				r.addError("read the host log of machine %d: %v", index, err)
				return r.newHostLog()
			}
			return decoded
		})
	}
	return func(host int) *hostlog.Log { return readers[host%len(readers)]() }
}

// gatherResults sends this machine's result to machine 0. It returns the result of the whole run there, and this
// machine's elsewhere.
func (r *run) gatherResults(ctx context.Context) (*report.Result, error) {
	var encoded bytes.Buffer
	if err := r.result.Encode(&encoded); err != nil {
		return nil, err
	}
	if err := r.exchange.WriteValue(ctx, valueResult, encoded.Bytes()); err != nil || r.options.Machine.Index > 0 {
		return &r.result, err
	}
	var merger report.Merger
	if _, err := r.exchange.ReadValues(ctx, valueResult, func(_ int, value []byte) error { return merger.AddResult(bytes.NewReader(value)) }); err != nil {
		return nil, err
	}
	return merger.Finish(), nil
}
