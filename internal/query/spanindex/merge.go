package spanindex

import (
	"encoding/binary"
	"io"
	"math"
	"slices"
)

const (
	removedRow = math.MaxUint32
	// endTerm follows every term.
	endTerm = term(math.MaxUint64)
	// These take a few milliseconds.
	termsPerStep       = 50_000
	tokenChunksPerStep = 16
)

// mergeInput reads the terms of one file in ascending order.
type mergeInput struct {
	*fileReader
	// newRows has the number in the output of each row, or removedRow.
	newRows    []uint32
	offsets    []byte
	nextBucket int
}

// merger joins adjacent files, and leaves out the rows of removed pages with everything that only they have. It holds one bucket
// of each input and one dictionary in memory.
type merger struct {
	inputs []*mergeInput
	output *sectionWriter
	// isRemoved selects pages by position. It is nil if none is removed.
	isRemoved func(position int64) bool
	// pause is called after every few milliseconds of work.
	pause func() error
	// isVanished holds the full terms that have lost all their rows.
	isVanished map[term]bool
}

// mergeFiles writes one file with the content of files. It takes Coverage and Level from content.
func mergeFiles(output io.Writer, files []*file, content footer, isRemoved func(position int64) bool, pause func() error) (*file, error) {
	m := merger{output: &sectionWriter{output: output}, isRemoved: isRemoved, pause: pause, isVanished: make(map[term]bool)}
	for _, input := range files {
		reader, err := input.openReader()
		if err != nil {
			return nil, input.checkDamage(err)
		}
		defer reader.close()
		m.inputs = append(m.inputs, &mergeInput{fileReader: reader})
	}
	rows := rowWriter{output: m.output}
	for _, input := range m.inputs {
		if err := m.copyRows(input, &rows); err != nil {
			return nil, input.file.checkDamage(err)
		}
	}
	content.Chunks, content.Bounds = rows.finish()
	var err error
	if content.Postings, err = m.mergePostings(rows.count); err != nil {
		return nil, err
	}
	if content.Directory, err = m.mergeDictionaries(); err != nil {
		return nil, err
	}
	core, _ := m.output.finish(content) // m.output keeps the error.
	tokens := tokenWriter{output: m.output}
	for _, input := range m.inputs {
		if err := m.copyTokens(input, &tokens); err != nil {
			return nil, err
		}
	}
	return tokens.finish(core)
}

func (m *merger) copyTokens(input *mergeInput, tokens *tokenWriter) error {
	chunks, err := input.readTokenChunks()
	for index := 0; index < len(chunks) && err == nil; index++ {
		err = input.forEachTokenRow(chunks[index], func(row uint32, packed []byte) {
			if newRow := input.newRows[row]; newRow != removedRow {
				tokens.addRow(chunks[index].Key, newRow, packed)
			}
		})
		if err == nil && index%tokenChunksPerStep == 0 {
			if err := m.pause(); err != nil {
				return err
			}
		}
	}
	return input.file.checkDamage(err)
}

func (m *merger) copyRows(input *mergeInput, rows *rowWriter) error {
	chunks, err := input.readChunks()
	for index := 0; index < len(chunks) && err == nil; index++ {
		err = input.forEachRow(chunks, index, func(_ int, copied row) {
			if m.isRemoved != nil && m.isRemoved(copied.position) {
				input.newRows = append(input.newRows, removedRow)
				return
			}
			input.newRows = append(input.newRows, uint32(rows.count))
			rows.addRow(copied)
		})
	}
	if err != nil {
		return err
	}
	return m.pause()
}

// advance sets the next term of the bucketReader, or endTerm.
func (input *mergeInput) advance() error {
	layout := &input.file.Postings
	for {
		found, err := input.bucket.readTerm()
		if found || err != nil {
			return input.file.checkDamage(err)
		}
		if input.nextBucket == 1<<layout.BucketBits {
			input.bucket.term = endTerm
			return nil
		}
		offsets := input.offsets[input.nextBucket*offsetBytes:]
		content, err := input.readSection(extent{binary.LittleEndian.Uint32(offsets), binary.LittleEndian.Uint32(offsets[offsetBytes:])})
		if err != nil {
			return input.file.checkDamage(err)
		}
		input.bucket.reset(layout, input.nextBucket, content)
		input.nextBucket++
	}
}

func (input *mergeInput) startPostings() error {
	layout := &input.file.Postings
	input.offsets = make([]byte, (1<<layout.BucketBits+1)*offsetBytes)
	if _, err := input.source.ReadAt(input.offsets, int64(layout.TableOffset)); err != nil {
		return input.file.checkDamage(err)
	}
	return input.advance()
}

func (m *merger) mergePostings(rowCount int) (postingsLayout, error) {
	termCount := 0
	currentTerms := make([]term, len(m.inputs))
	for index, input := range m.inputs {
		termCount += int(input.file.Postings.TermCount)
		if err := input.startPostings(); err != nil {
			return postingsLayout{}, err
		}
		currentTerms[index] = input.bucket.term
	}
	postings := newPostingsWriter(m.output, rowCount, termCount)
	var rows []uint32
	for count := 1; ; count++ {
		lowest := slices.Min(currentTerms)
		if lowest == endTerm {
			return postings.finish(), nil
		}
		rows = rows[:0]
		for index, current := range currentTerms {
			if current != lowest {
				continue
			}
			input := m.inputs[index]
			rows = input.appendNewRows(rows)
			if err := input.advance(); err != nil {
				return postingsLayout{}, err
			}
			currentTerms[index] = input.bucket.term
		}
		if len(rows) > 0 {
			postings.addTerm(lowest, rows)
		} else if lowest != lowest.shorten() {
			m.isVanished[lowest] = true
		}
		if count%termsPerStep == 0 {
			if err := m.pause(); err != nil {
				return postingsLayout{}, err
			}
		}
	}
}

func (input *mergeInput) appendNewRows(rows []uint32) []uint32 {
	for _, oldRow := range input.bucket.rows {
		if newRow := input.newRows[oldRow]; newRow != removedRow {
			rows = append(rows, newRow)
		}
	}
	return rows
}

func (m *merger) mergeDictionaries() (extent, error) {
	var keys []keyHash
	for _, input := range m.inputs {
		directory, err := input.readDirectory()
		if err != nil {
			return extent{}, input.file.checkDamage(err)
		}
		for _, listed := range directory {
			keys = append(keys, listed.Key)
		}
	}
	slices.Sort(keys)
	dictionaries := dictionaryWriter{output: m.output}
	for _, key := range slices.Compact(keys) {
		values, err := m.mergeDictionary(key)
		if err == nil {
			err = m.pause()
		}
		if err != nil {
			return extent{}, err
		}
		if len(values) > 0 {
			dictionaries.addDictionary(key, values)
		}
	}
	return dictionaries.finish(), nil
}

// mergeDictionary returns nil if an input has values of the key that are in no dictionary, or if the values are too large.
func (m *merger) mergeDictionary(key keyHash) (merged dictionary, err error) {
	isListed := make(map[term]bool)
	for _, input := range m.inputs {
		values, found, err := input.readDictionary(key)
		hasUnlistedValues := false
		if !found && err == nil {
			err = input.forEachPosting(key.getPresenceTerm(), matchFull, func([]uint32) { hasUnlistedValues = true })
		}
		if err != nil || hasUnlistedValues {
			return nil, input.file.checkDamage(err)
		}
		for value := range values.iterateValues() {
			if valueTerm := key.getValueTerm(value); !isListed[valueTerm] && !m.isVanished[valueTerm] {
				isListed[valueTerm] = true
				merged = merged.appendValue(value)
			}
		}
		if len(merged) > maxMergedDictionaryBytes {
			return nil, nil
		}
	}
	return merged, nil
}
