package formats

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestBlocksOfVersion2Open(t *testing.T) {
	var expected, actual [][]byte
	var stream []byte
	for _, name := range []string{"go-client.pb", "go-server.pb", "node-server.pb"} {
		request, err := os.ReadFile("../../testdata/otlp-samples/" + name)
		require.NoError(t, err)
		var encoder block.Encoder
		require.NoError(t, otlp.ScanRequest(request, func(source *otlp.Source, _ model.TraceID, span []byte) {
			encoder.AddSpan(source, span)
			expected = append(expected, slices.Concat(source.Resource, source.Scope, span))
		}))
		stream = encoder.AppendBlock(stream)
	}
	directory := testutil.ExtractFixture(t, "../../testdata/formats/blocks-v2.zip", func(t *testing.T, directory string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "blocks"), stream, 0o600))
	})
	stored, err := os.ReadFile(filepath.Join(directory, "blocks"))
	require.NoError(t, err)
	require.NoError(t, new(block.Decoder).ForEachSpan(stored, func(source *otlp.Source, span []byte) error {
		actual = append(actual, slices.Concat(source.Resource, source.Scope, span))
		return nil
	}))
	require.Equal(t, expected, actual)
}
