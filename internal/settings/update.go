package settings

import (
	"encoding/json"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/dalmora-pay/retrace/internal/encoding/yamlfile"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// MaxBytes limits a document for ParseUpdate, and the encoded Settings.
	MaxBytes = yamlfile.MaxBytes

	maxListLength   = 4096
	maxTriggerLimit = 1e9
	nameSeparators  = ",\n"
	keySeparators   = ",\n \t"
)

var nextNamePattern = regexp.MustCompile(`,\s*(?:` + topicPrefix + "|" + scopePrefix + ")")

// Validators check the values that only the agent's packages can interpret.
type Validators struct {
	ValidateRuleFile  func(content []byte) error
	ValidateRedaction func(Redaction) error
}

// ParseUpdate reads and validates a JSON or YAML document that sets some keys. The encoded Settings are such a
// document, also with the key changes of the API's answer. An error names the key and the line.
func ParseUpdate(text []byte, validators Validators) (Update, error) {
	root, err := parseDocument(text)
	if err != nil {
		return nil, err
	}
	update, parsers := Update{}, fieldParsers{"changes": func(*yaml.Node) error { return nil }}
	for key, parse := range map[string]func(*yaml.Node) (any, error){
		clusterIDKey:            func(node *yaml.Node) (any, error) { return node.Value, nil },
		revisionKey:             parseRevision,
		"external_destinations": parseDestinations,
		"edge_services":         func(node *yaml.Node) (any, error) { return parseStrings(node, nameSeparators) },
		"export_wait":           func(node *yaml.Node) (any, error) { return parseDuration(node, model.MaxExportWait) },
		"max_deferral":          func(node *yaml.Node) (any, error) { return parseDuration(node, maxMaxDeferral) },
		"rules":                 validators.parseRules,
		"redaction":             validators.parseRedaction,
		"indexed_attributes":    parseIndexedAttributes,
		"trigger_limits":        parseTriggerLimits,
	} {
		parsers[key] = func(node *yaml.Node) error {
			value, err := parse(node)
			if err == nil {
				update[key], err = json.Marshal(value)
			}
			return err
		}
	}
	if err := parsers.parseMapping(root); err != nil {
		return nil, err
	}
	return update, yamlfile.ListCheck{IsList: isListOfLines}.CheckText(text)
}

// isListOfLines reports whether a setting holds lists whose elements a space does not separate.
func isListOfLines(key string, value *yaml.Node) bool {
	key = strings.ReplaceAll(key, "-", "_")
	return key == "redaction" || key == "edge_services" || key == "external_destinations" ||
		key == "indexed_attributes" && resolveAlias(value).Kind == yaml.SequenceNode
}

func parseRevision(node *yaml.Node) (any, error) {
	revision, err := strconv.ParseUint(strings.TrimSuffix(node.Value, ".0"), 10, 64)
	if err != nil {
		return nil, newNodeError(node, "%q is not a whole number", node.Value)
	}
	return revision, nil
}

// parseIndexedAttributes splits at spaces only a single string, because an element of a list may be a key with a space.
func parseIndexedAttributes(node *yaml.Node) (any, error) {
	if node.Kind == yaml.SequenceNode {
		return parseStrings(node, nameSeparators)
	}
	return parseStrings(node, keySeparators)
}

func parseDestinations(node *yaml.Node) (any, error) {
	destinations := []Destination{}
	for _, element := range listElements(node) {
		parsed, err := parseDestinationElement(element)
		if err != nil {
			return nil, err
		}
		for _, destination := range parsed {
			if err := destination.validateFields(); err != nil {
				return nil, newNodeError(element, "%v", err)
			}
		}
		if destinations = append(destinations, parsed...); len(destinations) > maxListLength {
			return nil, newNodeError(element, "the list exceeds %d elements", maxListLength)
		}
	}
	return destinations, nil
}

func parseDestinationElement(node *yaml.Node) (destinations []Destination, err error) {
	if node.Kind != yaml.MappingNode {
		return parseDestinationText(node)
	}
	var d Destination
	parsers := fieldParsers{}
	for key, field := range map[string]*string{"address": &d.Address, "topic": &d.Topic, "scope": &d.Scope, "attribute": &d.Attribute, "equals": &d.Equals} {
		parsers[key] = func(value *yaml.Node) (err error) {
			*field, err = parseString(value)
			return err
		}
	}
	err = parsers.parseMapping(node)
	return []Destination{d}, err
}

// parseDestinationText splits a string at newlines and commas. A topic or scope ends only at a newline or at the next topic=
// or scope=, because its name may have commas: aio-pika's is EXCHANGE,ROUTING_KEY, and either part may be empty.
func parseDestinationText(node *yaml.Node) (destinations []Destination, err error) {
	lines, err := parseStrings(node, "\n")
	if err != nil {
		return nil, err
	}
	seen := map[string]bool{}
	for _, line := range lines {
		for line != "" && len(destinations) <= maxListLength {
			text, isName := line, strings.HasPrefix(line, topicPrefix) || strings.HasPrefix(line, scopePrefix)
			if !isName {
				text, _, _ = strings.Cut(line, ",")
			} else if match := nextNamePattern.FindStringIndex(line); match != nil {
				text = line[:match[0]]
			}
			text, line = strings.TrimSpace(text), strings.TrimSpace(strings.TrimPrefix(line[len(text):], ","))
			if isName && strings.Contains(text, ", ") {
				return nil, newNodeError(node, "%q may be one name or several destinations; write {topic: NAME}, {scope: NAME} or one element for each", text)
			}
			if text != "" && !seen[text] {
				destinations, seen[text] = append(destinations, ParseDestination(text)), true
			}
		}
	}
	return destinations, nil
}

func parseDuration(node *yaml.Node, limit time.Duration) (any, error) {
	wait, err := time.ParseDuration(strings.ReplaceAll(node.Value, " ", ""))
	if err != nil || wait < 0 || wait > limit {
		return nil, newNodeError(node, "%q is not a duration with a unit from 0s to %s", node.Value, limit)
	}
	return Duration(wait), nil
}

func (v Validators) parseRules(node *yaml.Node) (any, error) {
	if node.Kind != yaml.SequenceNode {
		return nil, newNodeError(node, "expected a list of rules")
	}
	var writer jsonWriter
	if err := writer.writeNode(node, false); err != nil {
		return nil, err
	}
	return json.RawMessage(writer.Bytes()), v.ValidateRuleFile(formatRuleFile(writer.Bytes()))
}

func (v Validators) parseRedaction(node *yaml.Node) (any, error) {
	redaction := NewDefault().Redaction
	err := fieldParsers{
		"keys": func(value *yaml.Node) (err error) {
			redaction.Keys, err = parseStrings(value, nameSeparators) // ValidateRedaction refuses a key with a space.
			return err
		},
		"patterns": func(value *yaml.Node) (err error) {
			redaction.Patterns, err = parseStrings(value, "\n")
			return err
		},
		"card_numbers": func(value *yaml.Node) error {
			if value.Decode(&redaction.CardNumbers) != nil {
				return newNodeError(value, "expected true or false, without quotes")
			}
			return nil
		},
	}.parseMapping(node)
	if err != nil {
		return nil, err
	}
	if err := v.ValidateRedaction(redaction); err != nil {
		return nil, newNodeError(node, "%v", err)
	}
	return redaction, nil
}

func parseTriggerLimits(node *yaml.Node) (any, error) {
	if node.Kind != yaml.MappingNode {
		return nil, newNodeError(node, "expected a mapping from trigger names to triggers per second")
	}
	limits := map[string]float64{}
	for entry := range slices.Chunk(expandMergeKeys(node), 2) {
		name, value, limit := entry[0].Value, resolveAlias(entry[1]), -1.0
		if err := model.ValidateTriggerName(name); err != nil {
			return nil, newNodeError(entry[0], "%v", err)
		}
		if strings.EqualFold(value.Value, "mute") || strings.EqualFold(value.Value, "muted") {
			limit = 0
		} else if isValid := value.Decode(&limit) == nil && limit >= 0 && limit <= maxTriggerLimit; !isValid {
			return nil, newNodeError(value, "the limit of %q is not mute or an unquoted number of triggers per second from 0 to %.0f", name, maxTriggerLimit)
		}
		limits[name] = limit
	}
	if len(limits) > maxListLength {
		return nil, newNodeError(node, "the mapping exceeds %d names", maxListLength)
	}
	return limits, nil
}
