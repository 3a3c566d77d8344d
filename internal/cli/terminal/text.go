// Package terminal formats API results as text. It escapes every string that comes from a span or a trigger.
package terminal

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
)

const timeLayout = "2006-01-02 15:04:05.000 MST"

// Escape replaces control and formatting characters with Go escape sequences, so that text cannot control a terminal.
func Escape(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsGraphic(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

func truncateText(text string, maxCharacters int) string {
	if characters := []rune(text); len(characters) > maxCharacters {
		return string(characters[:maxCharacters-1]) + "…"
	}
	return text
}

// FormatDuration rounds to three significant digits.
func FormatDuration(duration time.Duration) string {
	precision := time.Nanosecond
	for duration/precision >= 1000 {
		precision *= 10
	}
	return duration.Round(precision).String()
}

// Table aligns columns and escapes their cells.
type Table struct{ writer *tabwriter.Writer }

// NewTable starts a table with its first row.
func NewTable(output io.Writer, firstRow ...any) Table {
	table := Table{writer: tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
	table.AddRow(firstRow...)
	return table
}

// AddRow formats each cell as fmt.Sprint does.
func (t Table) AddRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = Escape(fmt.Sprint(cell))
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

// AddSection continues after an empty line with columns that are aligned independently.
func (t Table) AddSection(firstRow ...any) {
	t.AddRow()
	t.AddRow(firstRow...)
}

// Flush writes the table.
func (t Table) Flush() error { return t.writer.Flush() }
