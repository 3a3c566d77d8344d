package plugins

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsumerAcknowledgesEachAddedLinkOnce(t *testing.T) {
	runForLoaders(t, []loader{pythonLoader, nodeLoader}, func(t *testing.T, l loader) {
		driver, agent := startDriverWithToken(t, l)
		for _, messageCount := range []int{20, 150} {
			links := buildMessageLinks(messageCount)
			driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindConsumer, Links: links[:10]})
			driver.runCommand(t, command{Op: "add_links", Span: "a", Links: links[10:]})
			driver.runCommand(t, command{Op: "end", Span: "a"})
			require.Len(t, takeVisitRecords(t, agent).filterRecords("E"), messageCount+1)
		}
	})
}
