// Package yamlfile parses the YAML and JSON files that operators write, in bounded time and memory.
package yamlfile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"

	"go.yaml.in/yaml/v3"
)

const (
	// MaxBytes limits a file, and its content once each alias is replaced by its value.
	MaxBytes = 1 << 20
	// maxKeyCount limits one mapping, because the YAML library compares all pairs of its keys.
	maxKeyCount = 4096
	maxDepth    = 32
)

// jsonEscape matches a surrogate pair, or else any escape, so that a match never starts at an escaped backslash.
var jsonEscape = regexp.MustCompile(`(?i)\\ud[89ab][0-9a-f]{2}\\ud[c-f][0-9a-f]{2}|\\.`)

// jsonOnlyCharacter matches what a JSON string may hold unescaped, but YAML forbids or reads as a line break.
var jsonOnlyCharacter = regexp.MustCompile(`[\x{7f}-\x{9f}\x{2028}\x{2029}\x{feff}\x{fffe}\x{ffff}]`)

// NewDecoder returns a decoder for YAML or JSON. Decode only text that Parse has accepted.
func NewDecoder(text []byte) *yaml.Decoder {
	if json.Valid(text) { // The library lacks two escapes of JSON: \/ and surrogate pairs.
		text = jsonEscape.ReplaceAllFunc(text, func(escape []byte) []byte {
			if decoded := ""; (len(escape) > 2 || escape[1] == '/') && json.Unmarshal(fmt.Appendf(nil, `"%s"`, escape), &decoded) == nil {
				return []byte(decoded)
			}
			return escape
		})
		text = jsonOnlyCharacter.ReplaceAllFunc(text, func(character []byte) []byte { return fmt.Appendf(nil, `\u%04x`, bytes.Runes(character)[0]) })
	}
	return yaml.NewDecoder(bytes.NewReader(text))
}

// Parse returns the root of the only non-empty document of text, or nil if there is none. The result has no duplicate
// key and no alias cycle.
func Parse(text []byte) (*yaml.Node, error) {
	if len(text) > MaxBytes {
		return nil, fmt.Errorf("the file exceeds %d bytes", MaxBytes)
	}
	root, err := parseOnlyDocument(text)
	if root == nil {
		return nil, err
	}
	return root, checkNode(root, 0, new(MaxBytes))
}

func parseOnlyDocument(text []byte) (root *yaml.Node, err error) {
	for decoder := NewDecoder(text); ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil:
			return nil, fmt.Errorf("%w (%s)", err, suggestCause(text))
		case document.Content[0].ShortTag() == "!!null":
		case root != nil:
			return nil, fmt.Errorf("line %d: expected one YAML document, found a second", document.Line)
		default:
			root = document.Content[0]
		}
	}
}

// suggestCause names the first form that pasted text often has and that YAML does not allow.
func suggestCause(text []byte) string {
	lineNumber := 0
	for line := range bytes.Lines(text) {
		lineNumber++
		switch trimmed := bytes.TrimLeft(line, " "); {
		case bytes.HasPrefix(trimmed, []byte("```")):
			return fmt.Sprintf("remove the Markdown fence on line %d", lineNumber)
		case bytes.HasPrefix(bytes.TrimSpace(line), []byte("//")):
			return fmt.Sprintf("start the comment on line %d with #", lineNumber)
		case bytes.HasPrefix(trimmed, []byte("\t")) || bytes.ContainsRune(line, '\u00a0'):
			return fmt.Sprintf("line %d has a tab or a no-break space: use plain spaces", lineNumber)
		}
	}
	return "check the indentation; a value that starts with * or @ needs quotes"
}

// checkNode visits the tree with its aliases expanded, and subtracts its size from remainingBytes.
func checkNode(node *yaml.Node, depth int, remainingBytes *int) error {
	node = cmp.Or(node.Alias, node)
	if *remainingBytes -= 1 + len(node.Value); *remainingBytes < 0 {
		return fmt.Errorf("line %d: with its aliases expanded, the file exceeds %d bytes", node.Line, MaxBytes)
	}
	if depth > maxDepth {
		return fmt.Errorf("line %d: the value contains itself, or is nested more than %d levels deep", node.Line, maxDepth)
	}
	if node.Kind == yaml.MappingNode {
		if err := checkKeys(node); err != nil {
			return err
		}
	}
	for _, child := range node.Content {
		if err := checkNode(child, depth+1, remainingBytes); err != nil {
			return err
		}
	}
	return nil
}

func checkKeys(mapping *yaml.Node) error {
	if len(mapping.Content) > 2*maxKeyCount {
		return fmt.Errorf("line %d: the mapping exceeds %d keys", mapping.Line, maxKeyCount)
	}
	lineByKey := map[string]int{}
	for index := 0; index < len(mapping.Content); index += 2 {
		key := mapping.Content[index]
		if key.Kind != yaml.ScalarNode {
			return fmt.Errorf("line %d: expected a string as key; a value that starts with { or [ needs quotes", key.Line)
		}
		if line, isSet := lineByKey[key.Value]; isSet {
			return fmt.Errorf("line %d: %.200s is already set on line %d", key.Line, key.Value, line)
		}
		lineByKey[key.Value] = key.Line
	}
	return nil
}
