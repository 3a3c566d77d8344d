package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"

	"github.com/dalmora-pay/retrace/internal/sim/report"
)

// The files in the leader's output directory. Those of a coordinator are NAME.SUFFIX in coordinatorDirectory.
const (
	reportFile           = "report.json"
	recordsFile          = "machines.json"
	coordinatorDirectory = "coordinators"
	agentDirectory       = "agent-profiles"
	fileMetricsBefore    = "metrics-before.txt"
	fileMetricsAfter     = "metrics-after.txt"
)

// Record is what one machine measured about itself.
type Record struct {
	Index     int `json:"index"`
	CoreCount int `json:"core_count"`
	// Speed is the result of measureSpeed before the run.
	Speed   float64        `json:"speed"`
	Samples []Sample       `json:"samples"`
	Faults  []report.Fault `json:"faults,omitempty"` // Of its coordinator.
	// Durations has, for each histogram of seconds in a coordinator's metrics, its growth in the middle of the peak.
	Durations map[string]Duration `json:"durations,omitempty"`
	Error     string              `json:"error,omitempty"`
	// Files is indexed by suffix. The leader moves them out of the record.
	Files map[string][]byte `json:"files,omitempty"`
}

func (r *Record) addFile(suffix string, content []byte) {
	if r.Files == nil {
		r.Files = map[string][]byte{}
	}
	r.Files[suffix] = content
}

// writeRecord sends the record to the leader, and returns failure, which makes the run invalid.
func (m *machine) writeRecord(ctx context.Context, failure error) error {
	if failure != nil {
		m.record.Error = failure.Error()
	}
	m.record.CoreCount = runtime.NumCPU()
	m.record.Durations = subtractDurations(m.record.Files[fileMetricsAfter], m.record.Files[fileMetricsBefore])
	encoded, err := json.Marshal(m.record)
	if err == nil {
		err = m.exchange.WriteValue(ctx, valueRecord, encoded)
	}
	return errors.Join(failure, err)
}

// saveResults writes the report and the records of all machines. A machine that failed or is lost makes the run invalid.
func (m *machine) saveResults(ctx context.Context, result *report.Result) (*report.Report, error) {
	for _, directory := range []string{coordinatorDirectory, agentDirectory} {
		if err := os.MkdirAll(filepath.Join(m.OutputDirectory, directory), 0o755); err != nil {
			return nil, err
		}
	}
	var records []Record
	lostIndexes, err := m.exchange.ReadValues(ctx, valueRecord, func(_ int, encoded []byte) (err error) {
		var record Record
		if err := json.Unmarshal(encoded, &record); err != nil {
			return err
		}
		prefix := filepath.Join(m.OutputDirectory, coordinatorDirectory, getCoordinatorName(record.Index))
		if record.Index >= m.Run.CoordinatorCount {
			prefix = filepath.Join(m.OutputDirectory, agentDirectory, m.HostPrefix+strconv.Itoa(record.Index))
		}
		for suffix, content := range record.Files {
			err = errors.Join(err, os.WriteFile(prefix+"."+filepath.Base(suffix), content, 0o644))
		}
		if record.Error != "" {
			result.Errors = append(result.Errors, fmt.Sprintf("machine %d: %s", record.Index, record.Error))
		}
		record.Files = nil
		records = append(records, record)
		return err
	})
	if err != nil {
		result.Errors = append(result.Errors, fmt.Sprintf("collect the machines' records: %v", err))
	}
	for _, exchangeIndex := range lostIndexes {
		result.Errors = append(result.Errors, fmt.Sprintf("machine %d sent no record", m.getMachineIndex(exchangeIndex)))
	}
	built := result.BuildReport()
	encoded, err := json.Marshal(records)
	if err != nil {
		return nil, err
	}
	return built, errors.Join(built.WriteFile(filepath.Join(m.OutputDirectory, reportFile)), os.WriteFile(filepath.Join(m.OutputDirectory, recordsFile), encoded, 0o644))
}

func readResults(directory string) (built *report.Report, records []Record, err error) {
	if built, err = report.ReadReport(filepath.Join(directory, reportFile)); err != nil {
		return nil, nil, err
	}
	encoded, err := os.ReadFile(filepath.Join(directory, recordsFile))
	if err == nil {
		err = json.Unmarshal(encoded, &records)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("read %s: %w", recordsFile, err)
	}
	return built, records, nil
}

// getRate returns the mean growth per second of a counter between the samples that are nearest to the ends of period.
func (r *Record) getRate(counter Counter, period report.Interval) float64 {
	if len(r.Samples) == 0 {
		return 0
	}
	first, last := r.findSample(period.StartS), r.findSample(period.EndS)
	if last.TimeS <= first.TimeS {
		return 0
	}
	return (last.Values[counter] - first.Values[counter]) / (last.TimeS - first.TimeS)
}

func (r *Record) findSample(timeS float64) Sample {
	for _, sample := range r.Samples {
		if sample.TimeS >= timeS-sampleInterval.Seconds()/2 {
			return sample
		}
	}
	return r.Samples[len(r.Samples)-1]
}
