// Package hostlog records, for the hosts of one machine, when each span reached its agent and how much history that
// agent had. The checker needs it only for a span that a trace lacks.
package hostlog

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// Log is safe for concurrent use. All times are scenario times, and recorded ones are rounded up to a millisecond.
type Log struct {
	mutex   sync.RWMutex
	records records
}

type records struct {
	StartTime, Tick time.Duration
	WriteDelays     []time.Duration  // By tick: the time from the tick until the machine had written all of its events.
	Batches         map[int][]*Batch // By host, in time order.
	Histories       map[int][]HistorySample
}

// Batch holds spans that did not reach the agent when they were written: an export request, or a backlog or a dropped
// record of the Go library. They belong to the ticks after StartTime and up to EndTime.
type Batch struct {
	StartTime, EndTime time.Duration
	// ExportTime is when the batch left its service, and DeliveryTime when the agent was known to have it.
	ExportTime, DeliveryTime time.Duration
}

// HistorySample is one reading of an agent's status.
type HistorySample struct {
	Time, History time.Duration
	IsWrapped     bool
}

// New returns the empty log of a generator whose first tick is at startTime.
func New(startTime, tick time.Duration) *Log {
	return &Log{records: records{StartTime: startTime, Tick: tick, Batches: map[int][]*Batch{}, Histories: map[int][]HistorySample{}}}
}

func roundUp(value time.Duration) time.Duration {
	return (value + time.Millisecond).Truncate(time.Millisecond)
}

// AddTick records the time at which every event of the next tick had been written.
func (l *Log) AddTick(writeTime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.records.WriteDelays = append(l.records.WriteDelays, roundUp(writeTime)-l.getTickTime(len(l.records.WriteDelays)))
}

// AddBatch records an undelivered batch. Neither time may be lower than that of the host's preceding batch.
func (l *Log) AddBatch(host int, startTime, endTime time.Duration) *Batch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	added := &Batch{StartTime: startTime, EndTime: endTime, ExportTime: workload.Never, DeliveryTime: workload.Never}
	l.records.Batches[host] = append(l.records.Batches[host], added)
	return added
}

// MarkDelivered records that batch left its service at exportTime, and that the agent had every span of it at deliveryTime.
func (l *Log) MarkDelivered(batch *Batch, exportTime, deliveryTime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	batch.ExportTime = roundUp(exportTime)
	batch.DeliveryTime = roundUp(deliveryTime)
}

// AddHistory must be called in the order of the samples' times.
func (l *Log) AddHistory(host int, sample HistorySample) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.records.Histories[host] = append(l.records.Histories[host], sample)
}

// getTick returns the first tick that is not before eventTime.
func (l *Log) getTick(eventTime time.Duration) int {
	return int((eventTime - l.records.StartTime + l.records.Tick - 1) / l.records.Tick)
}

func (l *Log) getTickTime(tick int) time.Duration {
	return l.records.StartTime + time.Duration(tick)*l.records.Tick
}

// GetWriteTime returns the time at which the machine had written every event up to eventTime, or workload.Never.
// It submits no trigger of eventTime earlier.
func (l *Log) GetWriteTime(eventTime time.Duration) time.Duration {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	tick := l.getTick(eventTime)
	if tick >= len(l.records.WriteDelays) {
		return workload.Never
	}
	return l.getTickTime(tick) + l.records.WriteDelays[tick]
}

// GetDeliveryTime returns the time at which a span of spanTime was in the queue that the Go library shares with the
// agent, or was acknowledged by the agent. It is workload.Never for a span that may have been dropped.
func (l *Log) GetDeliveryTime(host int, spanTime time.Duration) time.Duration {
	return l.findLatestTime(host, spanTime, func(batch *Batch) time.Duration { return batch.DeliveryTime })
}

// GetExportTime returns the time at which a span of spanTime left its service. Unlike GetDeliveryTime, an agent cannot
// delay it by a late acknowledgment. It is workload.Never for a span that may have been dropped.
func (l *Log) GetExportTime(host int, spanTime time.Duration) time.Duration {
	return l.findLatestTime(host, spanTime, func(batch *Batch) time.Duration { return batch.ExportTime })
}

// findLatestTime returns the maximum of the span's write time and of getTime for each batch that may hold the span.
func (l *Log) findLatestTime(host int, spanTime time.Duration, getTime func(*Batch) time.Duration) time.Duration {
	latest := l.GetWriteTime(spanTime)
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	batches, tickTime := l.records.Batches[host], l.getTickTime(l.getTick(spanTime))
	index, _ := slices.BinarySearchFunc(batches, tickTime, func(batch *Batch, target time.Duration) int { return cmp.Compare(batch.EndTime, target) })
	for ; index < len(batches) && batches[index].StartTime < tickTime; index++ {
		latest = max(latest, getTime(batches[index]))
	}
	return latest
}

// listSamplesFrom returns the samples from the last one before start, or all of them if none is before it.
func (l *Log) listSamplesFrom(host int, start time.Duration) []HistorySample {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	samples := l.records.Histories[host]
	index, _ := slices.BinarySearchFunc(samples, start, func(sample HistorySample, target time.Duration) int { return cmp.Compare(sample.Time, target) })
	return samples[max(0, index-1):]
}

// GetHistory returns the shortest history among the samples that enclose the time from start to end, or 0 with none.
func (l *Log) GetHistory(host int, start, end time.Duration) (history time.Duration) {
	for index, sample := range l.listSamplesFrom(host, start) {
		if index == 0 || sample.History < history {
			history = sample.History
		}
		if sample.Time >= end {
			break
		}
	}
	return history
}

// GetOverwriteTime returns the time of the first sample whose history no longer reaches back to deliveryTime, or
// workload.Never.
func (l *Log) GetOverwriteTime(host int, deliveryTime time.Duration) time.Duration {
	for _, sample := range l.listSamplesFrom(host, deliveryTime) {
		if sample.IsWrapped && sample.Time-sample.History > deliveryTime {
			return sample.Time
		}
	}
	return workload.Never
}

// Encode returns the input of Decode on another machine of the run.
func (l *Log) Encode() ([]byte, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode(&l.records)
	return zstd.EncodeTo(nil, encoded.Bytes()), err
}

// Decode returns a log that must only be read.
func Decode(compressed []byte) (*Log, error) {
	encoded, err := zstd.DecodeTo(nil, compressed)
	if err != nil {
		return nil, fmt.Errorf("decompress the host log: %w", err)
	}
	var decoded Log
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&decoded.records); err != nil {
		return nil, fmt.Errorf("decode the host log: %w", err)
	}
	return &decoded, nil
}
