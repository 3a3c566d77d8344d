package yamlfile

import (
	"fmt"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var lineBreakPattern = regexp.MustCompile(`\r\n?|\n`)

// ListCheck finds a list in which YAML joins two lines into one element, as it does in a ">" block and after an indentation error.
// A line may end in a comma.
type ListCheck struct {
	// IsList selects the top-level entries to check, with all scalars below them.
	IsList func(key string, value *yaml.Node) bool
}

// CheckText returns an error that names the first such list.
func (c ListCheck) CheckText(text []byte) error {
	root, err := Parse(text)
	if err != nil || root == nil || root.Kind != yaml.MappingNode {
		return err
	}
	decoded, _, err := transform.Bytes(unicode.BOMOverride(encoding.Nop.NewDecoder()), text)
	if err != nil {
		return err
	}
	// A node does not record where it was folded. With each line break doubled, the tree is the same, but has a line break at each fold.
	unfolded, err := parseOnlyDocument(lineBreakPattern.ReplaceAll(decoded, []byte("\n\n")))
	if err != nil {
		return err
	}
	for index := 0; index < len(root.Content); index += 2 {
		key, value := root.Content[index].Value, root.Content[index+1]
		if !c.IsList(key, value) {
			continue
		}
		if node := c.findFoldedScalar(value, unfolded.Content[index+1]); node != nil {
			return fmt.Errorf(`line %d: %s: YAML joins its lines with spaces: write each element on one line, in a "|" block or after "- " at equal indentation`+
				` (if a Helm chart wrote the file, upgrade the chart)`, node.Line, key)
		}
	}
	return nil
}

func (c ListCheck) findFoldedScalar(node, unfolded *yaml.Node) *yaml.Node {
	if node.Alias != nil {
		return c.findFoldedScalar(node.Alias, unfolded.Alias)
	}
	for index, child := range node.Content {
		if folded := c.findFoldedScalar(child, unfolded.Content[index]); folded != nil {
			return folded
		}
	}
	if strings.Count(node.Value, " ") == strings.Count(unfolded.Value, " ") {
		return nil
	}
	previous := ""
	for line := range strings.SplitSeq(unfolded.Value, "\n") {
		isContinued := strings.HasSuffix(previous, ",") && !strings.HasPrefix(line, "- ")
		if previous != "" && line != "" && !isContinued {
			return node
		}
		previous = strings.TrimSpace(line)
	}
	return nil
}
