package settings

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/dalmora-pay/retrace/internal/encoding/yamlfile"
)

const nullTag = "!!null"

func newNodeError(node *yaml.Node, format string, arguments ...any) error {
	return fmt.Errorf("line %d: %s", node.Line, fmt.Sprintf(format, arguments...))
}

func parseDocument(text []byte) (*yaml.Node, error) {
	root, err := yamlfile.Parse(text)
	if err == nil && root == nil {
		return nil, errors.New("the document is empty, expected a mapping from setting names to values")
	}
	return root, err
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Alias != nil {
		return node.Alias
	}
	return node
}

// fieldParsers maps the keys of a mapping to the functions that read their values.
type fieldParsers map[string]func(value *yaml.Node) error

// parseMapping accepts hyphens for the underscores of a key.
func (parsers fieldParsers) parseMapping(node *yaml.Node) error {
	names := strings.Join(slices.Sorted(maps.Keys(parsers)), ", ")
	if node.Kind != yaml.MappingNode {
		return newNodeError(node, "expected a mapping with some of the keys %s", names)
	}
	seen := map[string]bool{}
	for entry := range slices.Chunk(node.Content, 2) {
		key, value := strings.ReplaceAll(entry[0].Value, "-", "_"), resolveAlias(entry[1])
		switch {
		case parsers[key] == nil:
			return newNodeError(entry[0], "unknown key %q, expected one of %s", entry[0].Value, names)
		case seen[key]:
			return newNodeError(entry[0], "%s is set twice", key)
		case value.ShortTag() == nullTag: // As after wrong indentation. It must not clear a setting such as redaction.
			return newNodeError(entry[0], "%s has no value; write [] for an empty list or {} for an empty mapping", key)
		}
		seen[key] = true
		if err := parsers[key](value); err != nil {
			return fmt.Errorf("%s: %w", key, err)
		}
	}
	return nil
}

// listElements reads any other node than a sequence as a list of one element.
func listElements(node *yaml.Node) (elements []*yaml.Node) {
	if node.Kind != yaml.SequenceNode {
		return []*yaml.Node{node}
	}
	for _, element := range node.Content {
		elements = append(elements, resolveAlias(element))
	}
	return elements
}

func parseString(node *yaml.Node) (string, error) {
	if text := strings.TrimSpace(node.Value); node.Kind == yaml.ScalarNode && node.ShortTag() != nullTag && text != "" {
		return text, nil
	}
	return "", newNodeError(node, "expected a non-empty string")
}

// parseStrings reads a string or a list of strings, splits each at the separators, and removes duplicates.
func parseStrings(node *yaml.Node, separators string) ([]string, error) {
	values, seen := []string{}, map[string]bool{}
	for _, element := range listElements(node) {
		text, err := parseString(element)
		if err != nil {
			return nil, err
		}
		for value := range strings.FieldsFuncSeq(text, func(r rune) bool { return strings.ContainsRune(separators, r) }) {
			if value = strings.TrimSpace(value); value != "" && !seen[value] {
				values, seen[value] = append(values, value), true
			}
			if len(values) > maxListLength {
				return nil, newNodeError(element, "the list exceeds %d elements", maxListLength)
			}
		}
	}
	return values, nil
}

// jsonWriter converts YAML to JSON and keeps each value on its line, so that errors about the JSON name the source's lines.
type jsonWriter struct {
	bytes.Buffer
	newlineCount int
}

// stringRuleKeys are the keys of a rule whose values are arbitrary strings.
var stringRuleKeys = []string{"name", "service", "operation", "key", "equals", "matches"}

func (w *jsonWriter) writeNode(node *yaml.Node, isString bool) error {
	for ; w.newlineCount < node.Line-1; w.newlineCount++ {
		w.WriteString("\n ")
	}
	if node = resolveAlias(node); node.Kind == yaml.ScalarNode {
		return w.writeScalar(node, isString)
	}
	brackets, children := "[]", node.Content
	if node.Kind == yaml.MappingNode {
		brackets, children = "{}", expandMergeKeys(node)
	}
	w.WriteByte(brackets[0])
	for index, child := range children {
		isMappingValue := node.Kind == yaml.MappingNode && index%2 == 1
		if isMappingValue {
			w.WriteString(": ")
		} else if index > 0 {
			w.WriteString(", ")
		}
		if err := w.writeNode(child, isMappingValue && slices.Contains(stringRuleKeys, children[index-1].Value)); err != nil {
			return err
		}
	}
	return w.WriteByte(brackets[1])
}

// expandMergeKeys returns the alternating keys and values of a mapping, including those that it inherits with <<.
func expandMergeKeys(mapping *yaml.Node) (entries []*yaml.Node) {
	var own, inherited []*yaml.Node
	for entry := range slices.Chunk(mapping.Content, 2) {
		if entry[0].ShortTag() != "!!merge" {
			own = append(own, entry...)
			continue
		}
		for _, base := range listElements(entry[1]) {
			inherited = append(inherited, expandMergeKeys(resolveAlias(base))...)
		}
	}
	seen := map[string]bool{}
	for entry := range slices.Chunk(append(own, inherited...), 2) {
		if !seen[entry[0].Value] {
			entries, seen[entry[0].Value] = append(entries, entry...), true
		}
	}
	return entries
}

// writeScalar keeps the text of 1.10, 2027_01 and True if isString, because a string field of a rule takes a plain scalar as written.
func (w *jsonWriter) writeScalar(node *yaml.Node, isString bool) error {
	var value any = node.Value
	isNumber := node.ShortTag() == "!!int" || node.ShortTag() == "!!float"
	isTyped := isNumber || node.ShortTag() == "!!bool"
	if isTyped && json.Valid([]byte(node.Value)) {
		value = json.RawMessage(node.Value)
	} else if isTyped && !isString || node.ShortTag() == nullTag {
		if err := node.Decode(&value); err != nil {
			return err
		}
	}
	encoded, err := json.Marshal(value)
	if err != nil {
		return newNodeError(node, "%s is not a finite number", node.Value)
	}
	w.Write(encoded)
	return nil
}
