package index

import (
	"os"
	"slices"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/table"
	"github.com/dalmora-pay/retrace/internal/system/durable"
)

// EraseRows removes the rows and the terms of pack.Erased from the table file of a pack. Only the writer calls it.
func (x *Index) EraseRows(pack catalog.Pack) error {
	path := x.GetTablePath(pack.ID)
	var decoded table.Decoded
	encoded, err := os.ReadFile(path)
	if err == nil {
		decoded, err = table.Decode(encoded)
	}
	if err != nil {
		return x.reportIfTableDamaged(pack.ID, err)
	}
	isErased := func(row table.Row) bool { return pack.IsErased(int64(row.PageOffset)) }
	if !slices.ContainsFunc(decoded.ListRows(), isErased) {
		return nil
	}
	return durable.WriteFile(path, decoded.EncodeWithout(isErased))
}
