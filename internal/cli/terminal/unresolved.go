package terminal

import (
	"cmp"
	"io"

	"github.com/dalmora-pay/retrace/client"
)

// PrintUnresolved writes one row per destination or service.
func PrintUnresolved(output io.Writer, list client.UnresolvedList) error {
	firstRow := []any{"GAPS IN 10 MIN", "NAME", "SETTING THAT DECLARES IT", "EXAMPLE TRACE"}
	if len(list.Unresolved) == 0 {
		firstRow = []any{"No trace of the last 10 minutes has an undeclared destination or an unknown parent."}
	}
	table := NewTable(output, firstRow...)
	for _, entry := range list.Unresolved {
		table.AddRow(entry.Count, cmp.Or(entry.Name, "(unknown)"), entry.Setting, entry.ExampleTraceID)
	}
	if list.Truncated {
		table.AddSection("The list is partial: there are further names, or a coordinator did not answer.")
	}
	if len(list.Unresolved) > 0 {
		table.AddSection("Declare only what is outside the fleet, with 'retrace admin settings set'. Other gaps are lost spans.")
	}
	return table.Flush()
}
