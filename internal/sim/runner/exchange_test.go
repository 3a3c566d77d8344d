package runner

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

func TestExchangeGivesEachMachineAllAnswers(t *testing.T) {
	expected := []ledger.Answer{ledger.Accepted, ledger.Overloaded, ledger.Unavailable}
	server := httptest.NewServer(newExchangeHandler(t.Context(), len(expected), len(expected), "secret"))
	defer server.Close()
	runs, unions := make([]run, len(expected)), make([]triggerAnswers, len(expected))
	var exchanging errgroup.Group
	for index, answer := range expected {
		r := &runs[index]
		r.options = Options{Machine: workload.Machine{Index: index, Count: len(runs)}, ExchangeAddress: server.Listener.Addr().String()}
		r.answers, r.api = ledger.New(len(expected)), newCoordinatorAPI([]string{server.URL}, "secret", 0)
		r.answers.RecordAnswer(ledger.NewKey(index, 0), answer)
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
		for index, answer := range expected {
			require.Equal(t, answer, runs[machine].answers.GetAnswer(ledger.NewKey(index, 0)), "machine %d, request %d", machine, index)
		}
	}
}

func TestExchangeCountsOnlyValidRequestsAndTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newExchangeHandler(t.Context(), 2, 1, "secret")
		postAnswers := func(machineIndex int, token string) *httptest.ResponseRecorder {
			body, err := json.Marshal(triggerAnswers{MachineIndexes: []int{machineIndex}, Ledger: ledger.New(1).Encode()})
			require.NoError(t, err)
			request, response := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body)), httptest.NewRecorder()
			request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
			handler.ServeHTTP(response, request)
			return response
		}
		start := time.Now()
		require.Equal(t, http.StatusUnauthorized, postAnswers(0, "wrong").Code)
		require.Equal(t, http.StatusBadRequest, postAnswers(2, "secret").Code)
		go postAnswers(1, "secret")
		var union triggerAnswers
		require.NoError(t, json.Unmarshal(postAnswers(1, "secret").Body.Bytes(), &union))
		require.Equal(t, []int{1}, union.MachineIndexes)
		require.Equal(t, gatherTimeout, time.Since(start))
	})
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
