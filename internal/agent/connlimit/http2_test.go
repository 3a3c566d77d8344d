package connlimit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyRequestFramesAfterAnIdleCloseCountAsRefused(t *testing.T) {
	const (
		goAwayFrame  = "\x00\x00\x08\x07\x00\x00\x00\x00\x00" + "\x00\x00\x00\x00\x00\x00\x00\x00"
		headersFrame = "\x00\x00\x01\x01\x04\x00\x00\x00\x03" + "\x83"
	)
	for input, expectedCount := range map[string]int32{goAwayFrame: 0, goAwayFrame + headersFrame: 1, goAwayFrame[:12]: 1} {
		f := newFixture(t, 1)
		_, server := f.sendRequest(input), <-f.accepted
		f.listener.options.IsHTTP2 = true
		f.listener.watchForLateInput(server.(*connection).socket)
		server.Close()
		f.listener.watchers.Wait()
		require.Equal(t, expectedCount, f.refusedCount.Load(), "%q", input)
	}
}
