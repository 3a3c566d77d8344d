package shmqueue_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
)

func TestResentTriggerKeepsItsID(t *testing.T) {
	for _, start := range []func(testing.TB, *queuetest.Agent, int64) *producer{startProducer, startProducerWithoutLane} {
		agent, ids := queuetest.NewAgent(t, "host"), make(chan model.TriggerID, 3)
		agent.Options.OnTriggers = func(_ *shmqueue.Producer, requests []model.TriggerRequest) {
			for _, request := range requests {
				ids <- request.ID
			}
		}
		producer := start(t, agent.Start(), 0)
		submitTrigger(producer, "slow")
		firstID := <-ids
		require.NotZero(t, firstID)
		agent.Stop()
		agent.Start()
		require.Equal(t, firstID, <-ids)
		submitTrigger(producer, "slow")
		require.NotEqual(t, firstID, <-ids)
	}
}
