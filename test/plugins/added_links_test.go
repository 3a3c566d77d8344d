package plugins

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsumerAcknowledgesEachAddedLinkOnce(t *testing.T) {
	runForLoaders(t, []loader{pythonLoader, nodeLoader}, func(t *testing.T, l loader) {
		driver, agent := startDriverWithToken(t, l)
		for _, messageCount := range []int{20, 150} {
			var links []command
			for index := range messageCount {
				links = append(links, command{Headers: map[string]string{"traceparent": fmt.Sprintf("00-%032x-00f067aa0ba902b7-01", index+1)}})
			}
			driver.runCommand(t, command{Op: "start", Span: "a", Kind: kindConsumer, Links: links[:10]})
			driver.runCommand(t, command{Op: "add_links", Span: "a", Links: links[10:]})
			driver.runCommand(t, command{Op: "end", Span: "a"})
			require.Len(t, takeVisitRecords(t, agent).filterRecords("E"), messageCount+1)
		}
	})
}
