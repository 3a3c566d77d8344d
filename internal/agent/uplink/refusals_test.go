package uplink

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

func TestLeaderLearnsOnceOfEachRefusalWithoutAGrant(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		receiveRefusals := func() []model.RefusalCount {
			f.a.exchangeFeed(t, 1)
			return receiveMessage(t, f.a, wire.TypeFeedAck, wire.DecodeFeedAck).Refusals
		}
		f.options.IsMuted = func(name string) bool { return name == "noisy" }
		require.Equal(t, model.OutcomeMuted, <-f.startTrigger("noisy"))
		outcomes := f.startTrigger("storm")
		for len(outcomes) == 0 {
			outcomes = f.startTrigger("storm")
		}
		require.Equal(t, model.OutcomeOverloaded, <-outcomes)
		f.CountRefusal("storm")
		require.Equal(t, []model.RefusalCount{{Name: "noisy", Count: 1, IsMuted: true}, {Name: "storm", Count: 2}}, receiveRefusals())

		for number := range 100 {
			f.CountRefusal(fmt.Sprint(number))
		}
		require.Equal(t, []model.RefusalCount{{Name: "(other)", Count: 68}}, receiveRefusals()[32:])
	})
}
