package cli

import (
	"bufio"
	"io"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/network/httpapi"
)

func TestBlockedOutputDelaysOnlyAuditLines(t *testing.T) {
	input, output := io.Pipe()
	defer input.Close()
	logger := slog.New(newNodeLogHandler(slog.NewTextHandler, output, nil))
	for range 2 * maxQueuedLineCount {
		logger.Info("leading")
	}
	go logger.Info(httpapi.AuditMessage)
	var hasAudit, hasDropCount bool
	for lines := bufio.NewScanner(input); !hasAudit || !hasDropCount; {
		require.True(t, lines.Scan())
		hasAudit = hasAudit || strings.Contains(lines.Text(), "msg=audit")
		hasDropCount = hasDropCount || strings.Contains(lines.Text(), "line_count=409")
	}
}
