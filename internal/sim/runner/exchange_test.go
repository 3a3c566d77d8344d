package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/sim/hostlog"
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

func TestExchangeGivesEachMachineAllAnswersAndLogs(t *testing.T) {
	ports, releasePorts, err := localcluster.ReservePorts(1)
	require.NoError(t, err)
	defer releasePorts()
	expected := []ledger.Answer{ledger.Accepted, ledger.Overloaded, ledger.Unavailable}
	runs, unions := make([]run, len(expected)), make([]triggerAnswers, len(expected))
	var exchanging errgroup.Group
	for index, answer := range expected {
		r := &runs[index]
		r.options = Options{Machine: workload.Machine{Index: index, Count: len(runs)}, ExchangeAddress: fmt.Sprintf("127.0.0.1:%d", ports[0])}
		require.NoError(t, r.openExchange("secret"))
		defer r.exchange.Close()
		r.answers, r.hostLog = ledger.New(len(expected)), hostlog.New(0, time.Millisecond)
		r.answers.RecordAnswer(ledger.NewKey(index, 0), answer, 0)
		r.hostLog.AddHistory(index, hostlog.HistorySample{History: time.Duration(index + 1)})
		r.result.Traffic.Triggers.AddSamples(time.Duration(index)*time.Second, 1)
		exchanging.Go(func() (err error) {
			unions[index], err = r.exchangeAnswers(t.Context(), triggerAnswers{Lateness: r.result.Traffic.Triggers, Faults: []report.Fault{{Occurrence: index}}})
			return err
		})
	}
	require.NoError(t, exchanging.Wait())
	for machine := range runs {
		require.Equal(t, report.Lateness{Count: 3, LateCount: 2, MaxMS: 2000}, unions[machine].Lateness)
		require.Len(t, unions[machine].Faults, len(runs))
		getHostLog := runs[machine].newHostLogReader(t.Context())
		for index, answer := range expected {
			require.Equal(t, answer, runs[machine].answers.GetAnswer(ledger.NewKey(index, 0)), "machine %d, request %d", machine, index)
			require.EqualValues(t, index+1, getHostLog(index).GetHistory(index, 0, 0), "machine %d, host %d", machine, index)
		}
	}
}

func TestCallsPreferHealthyReplicasOfTheShard(t *testing.T) {
	api := newCoordinatorAPI(make([]string, 4), "", 0)
	api.locateReplicas(client.ClusterStatus{
		Coordinators: []model.CoordinatorStatus{{Name: "b", Address: "b:1"}, {Name: "d", Address: "d:1"}, {Name: "e", Address: "e:1"}},
		Shards:       []model.ShardStatus{{Replicas: []string{"d", "e", "b"}}},
	}, []string{"a:1", "b:1", "c:1", "d:1", "e:1"})
	api.hasFailed[1].Store(true)
	var actual []int
	require.Error(t, api.callAnyCoordinator(t.Context(), api.replicaIndexes[0], time.Second, func(_ context.Context, node *client.Client) error {
		actual = append(actual, slices.Index(api.clients, node))
		return errors.New("unavailable")
	}))
	require.Equal(t, []int{3, 0, 2, 1}, actual)
}
