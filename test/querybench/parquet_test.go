package main

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

// This is the alternative to package spanindex: one Parquet file per pack, with a row per span and a column per key. That is the best
// case for Parquet, whose schema would otherwise need lists of keys and values. It has no span IDs.

// collectColumns returns the values of each key, with a null for each span that lacks it.
func collectColumns(b *testing.B, revisions []model.Revision) map[string]*[]parquet.Value {
	columns := make(map[string]*[]parquet.Value)
	var decoder block.Decoder
	var fields otlp.SpanFields
	var values []traceql.Value
	var text []byte
	spanCount := 0
	addValue := func(key []byte, value parquet.Value) {
		column := columns[string(key)]
		if column == nil {
			column = new([]parquet.Value)
			columns[string(key)] = column
		}
		for len(*column) < spanCount {
			*column = append(*column, parquet.Value{})
		}
		*column = append((*column)[:spanCount], value)
	}
	copyText := func(source []byte) parquet.Value {
		if len(text)+len(source) > cap(text) {
			text = make([]byte, 0, 1<<20)
		}
		text = append(text, source...)
		return parquet.ByteArrayValue(text[len(text)-len(source):])
	}
	for row, revision := range revisions {
		for _, data := range revision.Data {
			require.NoError(b, decoder.ForEachSpan(data.Blocks, func(source *otlp.Source, span []byte) error {
				_ = otlp.ScanSpan(span, &fields)
				addValue([]byte("row"), parquet.Int64Value(int64(row)))
				addValue([]byte("start"), parquet.Int64Value(int64(fields.StartUnixNano/1000)))
				addValue([]byte("duration"), parquet.Int64Value(int64(fields.GetInterval().GetNanoseconds()/1000)))
				addValue([]byte("status"), parquet.Int64Value(int64(fields.StatusCode)))
				addValue([]byte("name"), copyText(fields.Name))
				for key, attribute := range otlp.AllAttributes(source, span) {
					if values = traceql.AppendAttributeValues(values[:0], attribute); values[0].Type == traceql.TypeInteger {
						addValue(key, parquet.Int64Value(values[0].Integer))
					} else if len(values[0].Text) > 0 {
						addValue(key, copyText(values[0].Text))
					}
				}
				spanCount++
				return nil
			}))
		}
	}
	for _, column := range columns {
		*column = append(*column, make([]parquet.Value, spanCount-len(*column))...)
	}
	return columns
}

// hasFewValues looks at the first values of a column.
func hasFewValues(column []parquet.Value) bool {
	seen, count := make(map[string]bool), 0
	for _, value := range column[:min(len(column), 20_000)] {
		if !value.IsNull() {
			seen[value.String()] = true
			count++
		}
	}
	return len(seen) < count/4
}

func writeParquet(b *testing.B, revisions []model.Revision, hasFilters bool) []byte {
	columns, group := collectColumns(b, revisions), parquet.Group{}
	var filters []parquet.BloomFilterColumn
	for key, column := range columns {
		kind := (*column)[slices.IndexFunc(*column, func(value parquet.Value) bool { return !value.IsNull() })].Kind()
		for index, value := range *column {
			if value.Kind() != kind {
				(*column)[index] = parquet.Value{}
			}
		}
		node := parquet.Encoded(parquet.String(), &parquet.DeltaLengthByteArray)
		if kind == parquet.Int64 {
			node = parquet.Encoded(parquet.Int(64), &parquet.DeltaBinaryPacked)
		}
		if isFew := hasFewValues(*column); isFew && key != "row" {
			node = parquet.Encoded(parquet.Leaf(node.Type()), &parquet.RLEDictionary)
		} else if hasFilters && key != "row" && key != "start" && key != "duration" {
			filters = append(filters, parquet.SplitBlockFilter(10, key))
		}
		group[key] = parquet.Optional(node)
	}
	var output bytes.Buffer
	schema := parquet.NewSchema("span", group)
	writer := parquet.NewWriter(&output, schema, parquet.Compression(&parquet.Zstd), parquet.BloomFilters(filters...))
	for index, path := range schema.Columns() {
		column := *columns[path[0]]
		for row, value := range column {
			column[row] = value.Level(0, 1, index)
			if value.IsNull() {
				column[row] = value.Level(0, 0, index)
			}
		}
		for values := range slices.Chunk(column, 8192) {
			_, err := writer.ColumnWriters()[index].WriteRowValues(values)
			require.NoError(b, err)
		}
	}
	require.NoError(b, writer.Close())
	return output.Bytes()
}

func openColumn(b *testing.B, encoded []byte, key string) parquet.ColumnChunk {
	file, err := parquet.OpenFile(bytes.NewReader(encoded), int64(len(encoded)), parquet.SkipPageIndex(true))
	require.NoError(b, err)
	leaf, _ := file.Schema().Lookup(key)
	return file.RowGroups()[0].ColumnChunks()[leaf.ColumnIndex]
}

func scanColumn(b *testing.B, column parquet.ColumnChunk, visit func(parquet.Page)) {
	pages := column.Pages()
	defer pages.Close()
	for {
		page, err := pages.ReadPage()
		if errors.Is(err, io.EOF) {
			return
		}
		require.NoError(b, err)
		visit(page)
		parquet.Release(page)
	}
}

func BenchmarkParquet(b *testing.B) {
	revisions, _ := generateRevisions(b, "full-size-traces", tracesPerPack)
	var encoded []byte
	for _, hasFilters := range []bool{false, true} {
		b.Run(map[bool]string{false: "build", true: "build-with-filters"}[hasFilters], func(b *testing.B) {
			startTime := getProcessTime()
			for b.Loop() {
				encoded = writeParquet(b, revisions, hasFilters)
			}
			b.ReportMetric(float64(len(encoded))/tracesPerPack, "index-B/trace")
			reportCPU(b, startTime, tracesPerPack)
		})
	}
	b.Run("open-and-check-filter", func(b *testing.B) {
		for b.Loop() {
			_, err := openColumn(b, encoded, "url.query").BloomFilter().Check(parquet.ValueOf("cursor=0"))
			require.NoError(b, err)
		}
	})
	b.Run("substring", func(b *testing.B) {
		for b.Loop() {
			scanColumn(b, openColumn(b, encoded, "url.query"), func(page parquet.Page) {
				data := page.Data()
				text, _ := data.ByteArray()
				require.False(b, bytes.Contains(text, []byte("abcdef01234")))
			})
		}
	})
	b.Run("columns-of-errors-by-service", func(b *testing.B) {
		for b.Loop() {
			for _, key := range []string{"status", "service.name", "start"} {
				scanColumn(b, openColumn(b, encoded, key), func(parquet.Page) {})
			}
		}
	})
}
