package redaction

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/pflag"

	"github.com/dalmora-pay/retrace/internal/agent/pattern"
)

// Config selects what is redacted. The zero value redacts nothing.
type Config struct {
	Keys        []string // An element may list several keys, separated by commas or line breaks.
	Patterns    []string // An element may list several patterns, one per line.
	CardNumbers bool
}

// RegisterFlags binds the fields to flags.
func (config *Config) RegisterFlags(flags *pflag.FlagSet) {
	// A StringSlice would discard every line after the first.
	flags.StringArrayVar(&config.Keys, "redact-keys", nil,
		"comma-separated attribute keys whose values are redacted; case-insensitive, and * matches any text")
	flags.StringArrayVar(&config.Patterns, "redact-pattern", nil,
		"regular expression (RE2) whose matches are redacted in attribute values, names and status messages; repeatable")
	flags.BoolVar(&config.CardNumbers, "redact-card-numbers", false,
		"redact payment card numbers: those with a known issuer range and length that pass the Luhn check")
}

// Union returns the Config that redacts what either one does.
func (config *Config) Union(other Config) Config {
	return Config{
		Keys: slices.Concat(config.Keys, other.Keys), Patterns: slices.Concat(config.Patterns, other.Patterns),
		CardNumbers: config.CardNumbers || other.CardNumbers,
	}
}

// maxPatternCount and pattern.MaxSize keep a Redactor within the memory of the smallest agent.
const maxPatternCount = 256

// delimitedPattern matches an expression that was pasted with delimiters, which RE2 would take for literal text.
var delimitedPattern = regexp.MustCompile(`^“[^”]*”$|^‘[^’]*’$|^/.+/(?:g|gi|ig|gm|gim)$`)

// Validate checks the size before it compiles anything. New has no size limit, so that an agent never leaves out a
// redaction that the cluster has already stored.
func (config *Config) Validate() error {
	expressions, totalSize := splitPatterns(config.Patterns), len(strings.Join(config.Keys, ","))
	if len(expressions) > maxPatternCount {
		return fmt.Errorf("there are %d redaction patterns, expected at most %d", len(expressions), maxPatternCount)
	}
	for _, expression := range expressions {
		if delimitedPattern.MatchString(expression) {
			return fmt.Errorf("--redact-pattern %#.200q has typographic quotes or /.../g around it: remove them, or write the last character in brackets", expression)
		}
		size, err := pattern.MeasureSize(expression)
		if err != nil {
			return fmt.Errorf("--redact-pattern %#.200q is invalid: %w", expression, err)
		}
		if totalSize += size; totalSize > pattern.MaxSize {
			break
		}
	}
	if totalSize > pattern.MaxSize {
		return fmt.Errorf("the redacted keys and patterns exceed %d elements, with repetitions such as {8} expanded: remove some, or use * and +", pattern.MaxSize)
	}
	_, err := New(*config)
	return err
}

// foreignSyntaxPattern finds the signs of a list or a regular expression in a key. Such a key would match no attribute.
var foreignSyntaxPattern = regexp.MustCompile(`[\pZ\pC\p{Pi}\p{Pf};|\\"'` + "`" + `]|^[\[{(^#]|^\.\*|\$$`)

// convertKeys returns one regular expression for all keys, or "" if there are none.
func convertKeys(lists []string) (string, error) {
	var alternatives []string
	for key := range strings.FieldsFuncSeq(strings.Join(lists, ","), func(r rune) bool { return r == ',' || r == '\n' }) {
		key = strings.TrimSpace(key)
		if found := foreignSyntaxPattern.FindString(key); found != "" {
			return "", fmt.Errorf("key %q contains %q: separate keys with commas or line breaks, and write * to match that text", key, found)
		} else if key != "" {
			alternatives = append(alternatives, strings.ReplaceAll(regexp.QuoteMeta(key), `\*`, ".*"))
		}
	}
	if len(alternatives) == 0 {
		return "", nil
	}
	return "(?is)^(?:" + strings.Join(alternatives, "|") + ")$", nil
}

// splitPatterns reads an element with line breaks as one pattern per line, without the white space around it.
func splitPatterns(lists []string) (expressions []string) {
	for _, list := range lists {
		if !strings.ContainsAny(list, "\r\n") {
			expressions = append(expressions, list)
			continue
		}
		for line := range strings.Lines(list) {
			if line = strings.TrimSpace(line); line != "" {
				expressions = append(expressions, line)
			}
		}
	}
	slices.Sort(expressions)
	return slices.Compact(expressions)
}

// compilePattern also rejects a valid expression that probably does not match what its author intended.
func compilePattern(expression string, maxBytes int) (*pattern.Pattern, error) {
	parsed, err := syntax.Parse(expression, syntax.Perl)
	if err != nil {
		return nil, err
	}
	compiled, err := pattern.CompileWithLimit(expression, maxBytes)
	switch {
	case err != nil:
		return nil, err
	case compiled.Match(nil):
		return nil, errors.New("it matches empty text")
	case strings.ContainsFunc(expression, func(r rune) bool { return r != '\t' && !unicode.IsGraphic(r) }):
		return nil, errors.New(`it contains a control character: in YAML, use single quotes, because "\b" is a backspace`)
	case strings.HasPrefix(expression, "- ") || hasListSeparator(parsed):
		return nil, errors.New("it looks like a list: give one pattern per element or line, and write \\s for a space after a comma or a leading hyphen")
	}
	return compiled, nil
}

func hasListSeparator(node *syntax.Regexp) bool {
	return node.Op == syntax.OpLiteral && strings.Contains(string(node.Rune), ", ") || slices.ContainsFunc(node.Sub, hasListSeparator)
}
