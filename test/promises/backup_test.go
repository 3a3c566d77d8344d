package main

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
)

// maxBackupRetryTime exceeds the faults and the backlog of any run.
const maxBackupRetryTime = 5 * time.Minute

// backup has the times of the attempt that succeeded.
type backup struct {
	directory  string
	start, end time.Time
}

// createBackup asks the coordinators in turn. Each attempt continues in the directory of the one that failed.
func createBackup(t *testing.T, binary string, cluster *localcluster.Cluster, directory string) backup {
	for index, firstStart := 0, time.Now(); ; index++ {
		start, url := time.Now(), cluster.Coordinators[index%len(cluster.Coordinators)].APIURL
		output, err := exec.CommandContext(t.Context(), binary, "admin", "backup", directory, "--url", url).CombinedOutput()
		if err != nil && time.Since(firstStart) < maxBackupRetryTime && t.Context().Err() == nil {
			time.Sleep(maxPollInterval)
			continue
		} else if err != nil {
			t.Errorf("back up to %s: %v\n%s", directory, err, output)
		}
		return backup{directory, start, time.Now()}
	}
}

// readBackup restores a backup into a new cluster, and reads the trace of each request from it.
func readBackup(t *testing.T, binary string, recorder *client, created backup) (events []event) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Binary: binary, DataDirectory: t.TempDir(), Coordinators: 1, Shards: 1})
	require.NoError(t, err)
	defer cluster.Close()
	url := cluster.Coordinators[0].APIURL
	output, err := exec.CommandContext(t.Context(), binary, "admin", "restore", created.directory, "--url", url).CombinedOutput()
	require.NoError(t, err, "restore %s: %s", created.directory, output)
	for _, traceID := range recorder.traceIDs {
		read := recorder.readTrace(t.Context(), url, traceID)
		read.Node, read.Start, read.End = "the backup", created.start.Sub(recorder.startTime), created.end.Sub(recorder.startTime)
		events = append(events, event{TraceID: traceID, Backup: &backupEvent{*read}})
	}
	return events
}
