package yamlfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// wrapColumn is the column after which the YAML emitters of Helm and PyYAML wrap a plain scalar.
const wrapColumn = 80

var lineBreakPattern = regexp.MustCompile(`\r\n?|\n`)

// CheckLists returns an error if YAML joins two lines of a list into one element, as it does in a ">" block and after an
// indentation error. It checks the unquoted scalars under each top-level key that isList selects. A line may end in a comma.
// Parse must have accepted text.
func CheckLists(text []byte, isList func(key string, value *yaml.Node) bool) error {
	decoded, _, err := transform.Bytes(unicode.BOMOverride(encoding.Nop.NewDecoder()), text)
	if err != nil {
		return err
	}
	// A node does not record where it was folded. With each line break doubled, its value has one line break there.
	root, err := parseOnlyDocument(lineBreakPattern.ReplaceAll(decoded, []byte("\n\n")))
	if err != nil || root == nil || root.Kind != yaml.MappingNode {
		return err
	}
	for entry := range slices.Chunk(root.Content, 2) {
		if !isList(entry[0].Value, entry[1]) {
			continue
		}
		if node := findFoldedScalar(entry[1]); node != nil {
			return fmt.Errorf(`line %d: %s: YAML joins its lines with spaces: use "|" or a list with one "- " per line at equal indentation, or quote a single value`,
				(node.Line+1)/2, entry[0].Value)
		}
	}
	return nil
}

func findFoldedScalar(node *yaml.Node) *yaml.Node {
	if node.Alias != nil {
		return findFoldedScalar(node.Alias)
	}
	for _, child := range node.Content {
		if folded := findFoldedScalar(child); folded != nil {
			return folded
		}
	}
	if node.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle|yaml.LiteralStyle) != 0 {
		return nil
	}
	previous := ""
	for line := range strings.SplitSeq(node.Value, "\n") {
		isWrapped := node.Style&yaml.FoldedStyle == 0 && node.Column+len(previous) > wrapColumn
		isContinued := (isWrapped || strings.HasSuffix(previous, ",")) && !strings.HasPrefix(line, "- ")
		if previous != "" && line != "" && !isContinued {
			return node
		}
		previous = strings.TrimSpace(line)
	}
	return nil
}
