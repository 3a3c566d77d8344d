package assembly

import (
	"fmt"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// This file reads spans as they are stored, with duplicates. That is faster than Describe, and enough to rule out a trace.

// ForEachHostBlocks calls visit with the span data of each host in each revision. It wraps ErrDamaged unless visit or a read ended it.
func ForEachHostBlocks(revisions []model.Revision, visit func(host string, blocks []byte) error) error {
	for _, revision := range revisions {
		if len(revision.Data) == 0 {
			continue
		}
		description, err := manifest.Decode(revision.Manifest)
		if err != nil {
			return fmt.Errorf("%w: revision %d: %w", ErrDamaged, revision.Header.Revision, err)
		}
		for _, data := range revision.Data {
			if int(data.HostIndex) >= len(description.Hosts) {
				return fmt.Errorf("%w: host index is %d, but the manifest has %d hosts", ErrDamaged, data.HostIndex, len(description.Hosts))
			}
			if data.LoadBlocks != nil {
				if data.Blocks, err = data.LoadBlocks(); err != nil {
					return err
				}
			}
			if err := visit(description.Hosts[data.HostIndex].Name, data.Blocks); err != nil {
				return err
			}
		}
	}
	return nil
}

// ForEachBlockSpan calls visit with each span of blocks. It wraps ErrDamaged unless visit ended it.
func ForEachBlockSpan(decoder *block.Decoder, blocks []byte, visit func(source *otlp.Source, span []byte) error) error {
	var visitErr error
	err := decoder.ForEachSpan(blocks, func(source *otlp.Source, span []byte) error {
		visitErr = visit(source, span)
		return visitErr
	})
	if err != nil && visitErr == nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return visitErr
}
