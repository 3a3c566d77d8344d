package spanindex

import (
	"cmp"
	"io"
	"maps"
	"math/bits"
	"slices"

	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

const (
	// rowBits is the part of an entry that holds its row.
	rowBits        = 64 - shortBits - extensionBits
	maxBuilderRows = 1 << rowBits
	// maxKeyCount bounds the memory for spans that have IDs in their keys. Further keys get no dictionary.
	maxKeyCount = 4096
	// maxDictionaryBytes is the size at which a builder stops collecting the values of a key.
	maxDictionaryBytes = 512 << 10
	// So it does at a count of values above minValueLimit plus maxValuesPerRow for each row. Such a key is unique to each span.
	minValueLimit   = 2048
	maxValuesPerRow = 4
	// The dictionaries of a file, before compression, take at most 1/dictionaryShareDivisor of the size of its span data, or
	// minDictionaryBudget. That is about 3% on disk. The smallest ones are kept.
	dictionaryShareDivisor = 12
	minDictionaryBudget    = 256 << 10
	// The token columns take at most 1/tokenShareDivisor of the size of the span data, or minDictionaryBudget. The smallest ones are kept.
	tokenShareDivisor = 4
	// recentEntryCount is the size of the cache that drops most repetitions of a term in one page. It fits in the L1 cache.
	recentEntryCount = 2048
	// These estimate the heap of a builder, with spare capacity.
	bytesPerEntry, bytesPerRow, bytesPerDistinctValue = 10, 64, 20
)

// The terms that mark special rows.
var (
	// continuationTerm marks a page that follows another page of its trace.
	continuationTerm = hashKey(intrinsicPrefix + "continuation").getPresenceTerm()
	// wildcardTerm marks a page that every query has to read.
	wildcardTerm = hashKey(intrinsicPrefix + "wildcard").getPresenceTerm()
)

// entry is a term above a row number.
type entry uint64

func (e entry) getTerm() term { return term(e >> rowBits) }

func (e entry) getRow() uint32 { return uint32(e & (1<<rowBits - 1)) }

// keyState collects the values of one key.
type keyState struct {
	text string
	hash keyHash
	// successor is the key that last followed this one. Spans of one operation repeat their keys in order.
	successor *keyState
	// nextRow is one more than the last row that has the key.
	nextRow int
	// entries has the terms of the values in the dictionary. They are shortened if the dictionary is dropped.
	entries []entry
	// values is all of the key's values, and isListed their terms. Both are nil once they are too large.
	values   dictionary
	isListed map[term]struct{}
	// tokens replaces them then, until it is too large too.
	tokens *tokenColumn
}

// builder collects the terms of consecutive pages in memory. It is not safe for concurrent use.
type builder struct {
	coverage coverage
	rows     []row
	keys     map[string]*keyState
	entries  []entry // Those that no keyState has.
	lastKey  *keyState
	recent   [recentEntryCount]entry
	// dataBytes is the size of the span data of the pages, and heapBytes an estimate of the builder's memory.
	dataBytes, heapBytes int
	// tokenBytes is the memory of the token columns. It has a limit of its own, so that they do not make the files more numerous.
	tokenBytes, maxHeapBytes int
}

func newBuilder(start int64, maxHeapBytes int) *builder {
	return &builder{coverage: coverage{Start: start, End: start}, keys: make(map[string]*keyState), lastKey: new(keyState), maxHeapBytes: maxHeapBytes}
}

// addRow starts the row to which the following terms belong.
func (b *builder) addRow(added row) {
	b.rows = append(b.rows, added)
	b.heapBytes += bytesPerRow
}

// createEntry reports isNew=false for most terms that the row has already.
func (b *builder) createEntry(t term) (_ entry, isNew bool) {
	created := entry(t)<<rowBits | entry(len(b.rows)-1)
	slot := &b.recent[t%recentEntryCount]
	if *slot == created {
		return created, false
	}
	*slot = created
	b.heapBytes += bytesPerEntry
	return created, true
}

func (b *builder) addTerm(t term) {
	if created, isNew := b.createEntry(t); isNew {
		b.entries = append(b.entries, created)
	}
}

func (b *builder) getKeyState(key []byte) *keyState {
	state := b.lastKey.successor
	if state == nil || state.text != string(key) {
		state = b.keys[string(key)]
	}
	if state == nil {
		state = &keyState{text: string(key), hash: hashKey(string(key))}
		if len(b.keys) == maxKeyCount {
			return state
		}
		state.isListed = make(map[term]struct{})
		b.keys[state.text] = state
		b.heapBytes += len(key)
	}
	b.lastKey.successor = state
	b.lastKey = state
	return state
}

// addValue takes a normalized value.
func (b *builder) addValue(key *keyState, value traceql.Value) {
	if key.nextRow < len(b.rows) {
		key.nextRow = len(b.rows)
		b.addTerm(key.hash.getPresenceTerm())
	}
	if value.Type == traceql.TypeOpaque {
		return
	}
	valueTerm := key.hash.getValueTerm(value)
	created, isNew := b.createEntry(valueTerm)
	if !isNew {
		return
	}
	if otlp.ContainsPlaceholder(value.Text) {
		b.addTerm(key.hash.getRedactionTerm())
	}
	if key.isListed == nil {
		b.entries = append(b.entries, shortenEntry(created))
		b.addTokens(key, value)
		return
	}
	key.entries = append(key.entries, created)
	if _, isListed := key.isListed[valueTerm]; !isListed {
		b.extendDictionary(key, valueTerm, value)
	}
}

func shortenEntry(full entry) entry { return full &^ (extensionMask << rowBits) }

func (b *builder) extendDictionary(key *keyState, valueTerm term, value traceql.Value) {
	b.heapBytes -= len(key.values) + len(key.isListed)*bytesPerDistinctValue
	if len(key.values)+len(value.Text) > maxDictionaryBytes || len(key.isListed) > minValueLimit+maxValuesPerRow*len(b.rows) {
		key.tokens = key.convertDictionary()
		key.values = nil
		key.isListed = nil
		b.tokenBytes += key.tokens.countBytes()
		b.addTokens(key, value)
		return
	}
	key.values = key.values.appendValue(value)
	key.isListed[valueTerm] = struct{}{}
	b.heapBytes += len(key.values) + len(key.isListed)*bytesPerDistinctValue
}

// convertDictionary returns the token column of the values in the dictionary.
func (key *keyState) convertDictionary() *tokenColumn {
	texts := make(map[term][]byte, len(key.isListed))
	for value := range key.values.iterateValues() {
		if value.Type == traceql.TypeString {
			texts[key.hash.getValueTerm(value)] = value.Text
		}
	}
	column := new(tokenColumn)
	for _, listed := range key.entries {
		if text, isString := texts[listed.getTerm()]; isString {
			column.addText(listed.getRow(), text)
		}
	}
	return column
}

func (b *builder) addTokens(key *keyState, value traceql.Value) {
	if key.tokens == nil || value.Type != traceql.TypeString {
		return
	}
	b.tokenBytes -= key.tokens.countBytes()
	key.tokens.addText(uint32(len(b.rows)-1), value.Text)
	b.tokenBytes += key.tokens.countBytes()
	for b.tokenBytes > max(b.maxHeapBytes, minDictionaryBudget) {
		b.dropLargestTokenColumn()
	}
}

func (b *builder) dropLargestTokenColumn() {
	var largest *keyState
	for _, key := range b.keys {
		if key.tokens != nil && (largest == nil || key.tokens.countBytes() > largest.tokens.countBytes()) {
			largest = key
		}
	}
	b.tokenBytes -= largest.tokens.countBytes()
	largest.tokens = nil
}

// writeTokenColumns takes the keys without a dictionary.
func (b *builder) writeTokenColumns(output *tokenWriter, keys []*keyState) {
	columns := make(map[*keyState]*tokenColumn)
	for _, key := range keys {
		if key.isListed != nil {
			columns[key] = key.convertDictionary()
		} else if key.tokens != nil {
			columns[key] = key.tokens
		}
	}
	remainingBytes := max(b.dataBytes/tokenShareDivisor, minDictionaryBudget)
	for _, key := range slices.SortedFunc(maps.Keys(columns), func(a, b *keyState) int { return len(columns[a].packed) - len(columns[b].packed) }) {
		if remainingBytes -= len(columns[key].packed); remainingBytes >= 0 {
			output.addColumn(key.hash, columns[key])
		}
	}
}

// selectDictionaries splits the keys into those whose dictionary the file keeps, and the others.
func (b *builder) selectDictionaries() (kept, dropped []*keyState) {
	var keys []*keyState
	for _, key := range b.keys {
		keys = append(keys, key)
	}
	slices.SortFunc(keys, func(a, b *keyState) int {
		return cmp.Or(cmp.Compare(len(a.values), len(b.values)), cmp.Compare(a.hash, b.hash))
	})
	remainingBytes := max(b.dataBytes/dictionaryShareDivisor, minDictionaryBudget)
	for _, key := range keys {
		remainingBytes -= len(key.values)
		if key.isListed == nil || remainingBytes < 0 {
			dropped = append(dropped, key)
		} else {
			kept = append(kept, key)
		}
	}
	return kept, dropped
}

// sortEntries returns the distinct entries in ascending order. Terms are uniform, so one distribution by their upper bits leaves
// only a few entries to sort in each part.
func (b *builder) sortEntries(kept, dropped []*keyState) []entry {
	forEachEntry := func(visit func(entry)) {
		for _, listed := range b.entries {
			visit(listed)
		}
		for _, key := range kept {
			for _, listed := range key.entries {
				visit(listed)
			}
		}
		for _, key := range dropped {
			for _, listed := range key.entries {
				visit(shortenEntry(listed))
			}
		}
	}
	partBits := bits.Len(uint(b.heapBytes / bytesPerEntry / 16))
	offsets := make([]uint32, 1<<partBits+1)
	forEachEntry(func(listed entry) { offsets[listed>>(64-partBits)+1]++ })
	for part := 1; part < len(offsets); part++ {
		offsets[part] += offsets[part-1]
	}
	sorted := make([]entry, offsets[len(offsets)-1])
	forEachEntry(func(listed entry) {
		next := &offsets[listed>>(64-partBits)]
		sorted[*next] = listed
		*next++
	})
	var start uint32
	for _, end := range offsets {
		slices.Sort(sorted[start:end])
		start = end
	}
	return slices.Compact(sorted)
}

// encode writes the file of the pages so far. The builder can continue afterwards.
func (b *builder) encode(output io.Writer) (*file, error) {
	sections := &sectionWriter{output: output}
	content := footer{Coverage: b.coverage}
	rows := rowWriter{output: sections}
	for _, added := range b.rows {
		rows.addRow(added)
	}
	content.Chunks, content.Bounds = rows.finish()

	kept, dropped := b.selectDictionaries()
	content.Postings = writePostings(sections, len(b.rows), b.sortEntries(kept, dropped))
	dictionaries := dictionaryWriter{output: sections}
	for _, key := range kept {
		dictionaries.addDictionary(key.hash, key.values)
	}
	content.Directory = dictionaries.finish()
	core, _ := sections.finish(content) // sections keeps the error.
	tokens := tokenWriter{output: sections}
	b.writeTokenColumns(&tokens, dropped)
	return tokens.finish(core)
}

func writePostings(output *sectionWriter, rowCount int, sorted []entry) postingsLayout {
	isLastOfTerm := func(index int) bool {
		return index+1 == len(sorted) || sorted[index+1].getTerm() != sorted[index].getTerm()
	}
	termCount := 0
	for index := range sorted {
		if isLastOfTerm(index) {
			termCount++
		}
	}
	postings := newPostingsWriter(output, rowCount, termCount)
	var rows []uint32
	for index, listed := range sorted {
		rows = append(rows, listed.getRow())
		if isLastOfTerm(index) {
			postings.addTerm(listed.getTerm(), rows)
			rows = rows[:0]
		}
	}
	return postings.finish()
}
