package assembly

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestBlocksAreLoadedOnDemandAndAFailedReadIsNoDamage(t *testing.T) {
	var readErr error
	data := model.HostData{LoadBlocks: func() ([]byte, error) { return buildData(0, "web", "x", "y").Blocks, readErr }}
	stored := model.StoredTrace{Revisions: []model.Revision{buildRevision(1, []string{"a"}, data)}}
	trace, err := new(Assembler).Assemble(model.TraceID{1}, stored)
	require.NoError(t, err)
	require.Equal(t, 2, trace.Hosts[0].SpanCount)

	readErr = io.ErrUnexpectedEOF
	_, err = new(Assembler).Assemble(model.TraceID{1}, stored)
	require.ErrorIs(t, err, readErr)
	require.NotErrorIs(t, err, ErrDamaged, "the export would skip the trace")
}
