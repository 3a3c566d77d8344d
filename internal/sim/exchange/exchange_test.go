package exchange

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// directTransport calls the handler with no socket, so that a test can use synthetic time.
type directTransport struct{ handler http.Handler }

func (transport directTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	transport.handler.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func getOptions(machineIndex int) Options {
	return Options{Machine: workload.Machine{Index: machineIndex, Count: 4}, Address: "machine0", RunID: "run", Token: "secret"}
}

func startMachine(t *testing.T, server http.Handler, options Options) *Exchange {
	started := start(options, directTransport{server})
	t.Cleanup(started.Close)
	return started
}

func TestReaderWaitsForASlowMachineButNotForALostOne(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		const slowDelay = time.Hour
		server, startTime := newHandler(getOptions(0)), time.Now()
		first, slow, crashed := startMachine(t, server, getOptions(0)), startMachine(t, server, getOptions(1)), startMachine(t, server, getOptions(2))
		require.NoError(t, first.WriteValue(t.Context(), "result", []byte("first")))
		require.NoError(t, first.WriteValue(t.Context(), "result", []byte("repeated")))
		time.AfterFunc(time.Minute, crashed.Close)
		time.AfterFunc(slowDelay, func() { _ = slow.WriteValue(t.Context(), "result", []byte("slow")) })
		actual := map[int]string{}
		lostIndexes, err := first.ReadValues(t.Context(), "result", func(index int, value []byte) error {
			actual[index] = string(value)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, map[int]string{0: "first", 1: "slow"}, actual)
		require.Equal(t, []int{2, 3}, lostIndexes)
		require.Equal(t, slowDelay, time.Since(startTime))
	})
}

func TestServerRejectsAMachineOfAnotherRun(t *testing.T) {
	for expected, modify := range map[string]func(*Options){
		"token differs":         func(options *Options) { options.Token = "wrong" },
		"machine index below 4": func(options *Options) { options.Machine.Index = 4 },
		"--start-time":          func(options *Options) { options.RunID = "other" },
	} {
		testutil.RunWithFakeClock(t, func(t *testing.T) {
			options := getOptions(1)
			modify(&options)
			require.ErrorContains(t, startMachine(t, newHandler(getOptions(0)), options).WriteValue(t.Context(), "result", nil), expected)
		})
	}
}
