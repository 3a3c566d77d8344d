package rules

import (
	"errors"
	"fmt"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/dalmora-pay/retrace/internal/encoding/yamlfile"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

const maxRuleCount = 2000

// typeNames replaces the Go types in the errors of the YAML library.
var typeNames = strings.NewReplacer("into float64", "into a number, which has no quotes", "into int", "into a whole number, which has no quotes",
	"into bool", "into true or false, which have no quotes", "into time.Duration", "into a duration with a unit, such as 500ms",
	"!!map into string", "!!map into text: put a filter in braces between single quotes")

// File is the top level of a rule file.
type File struct {
	Rules []Rule `yaml:"rules"`
}

// Load reads and checks a rule file. An error names the file and the line.
func Load(path string) ([]Rule, error) {
	text, err := filesystem.ReadPrefix(path, yamlfile.MaxBytes+1)
	if err != nil {
		return nil, fmt.Errorf("read rules: %w", err)
	}
	rules, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return rules, nil
}

// Parse checks the text of a rule file. An error names the line.
func Parse(text []byte) ([]Rule, error) { return parseRules(text, false) }

// ParseStored is Parse without the limit on the size of an expression, which the release that stored the rules may not have had.
func ParseStored(text []byte) ([]Rule, error) { return parseRules(text, true) }

func parseRules(text []byte, isStored bool) ([]Rule, error) {
	root, err := yamlfile.Parse(text)
	if err != nil {
		return nil, err
	}
	var file File
	decoder := yamlfile.NewDecoder(text) // Only a decoder can refuse unknown fields.
	decoder.KnownFields(true)
	if err := decoder.Decode(&file); err != nil && root != nil {
		return nil, fmt.Errorf("%.2000s", typeNames.Replace(err.Error()))
	}
	if file.Rules == nil {
		return nil, errors.New(`line 1: expected a list under "rules"; write "rules: []" for no rules`)
	}
	// A null would decode as an absent field, which silently widens a rule.
	if null := findNull(root); null != nil {
		return nil, fmt.Errorf("line %d: value is missing", null.Line)
	}
	return file.Rules, validateRules(file.Rules, findNode(root, "rules"), isStored)
}

func validateRules(rules []Rule, list *yaml.Node, isStored bool) error {
	isNameUsed := map[string]bool{}
	for index, rule := range rules {
		path, problem := rule.validate(isStored)
		if isNameUsed[rule.Name] {
			path, problem = "name", "is used by an earlier rule"
		} else if index == maxRuleCount {
			path, problem = "", fmt.Sprintf("exceeds the limit of %d rules", maxRuleCount)
		}
		isNameUsed[rule.Name] = true
		if problem == "" {
			continue
		}
		node := list
		if list.Kind == yaml.SequenceNode {
			node = findNode(list.Content[index], path)
		}
		return fmt.Errorf("line %d: rule %q: %s", node.Line, rule.Name, strings.TrimSpace(path+" "+problem))
	}
	return nil
}

// findNode returns the value at a dotted path below node, or the closest ancestor that exists.
func findNode(node *yaml.Node, path string) *yaml.Node {
	key, rest, _ := strings.Cut(path, ".")
	for index := 0; node.Kind == yaml.MappingNode && index+1 < len(node.Content); index += 2 {
		if node.Content[index].Value == key {
			return findNode(node.Content[index+1], rest)
		}
	}
	return node
}

func findNull(node *yaml.Node) *yaml.Node {
	if node.Tag == "!!null" {
		return node
	}
	for _, child := range node.Content {
		if null := findNull(child); null != nil {
			return null
		}
	}
	return nil
}
