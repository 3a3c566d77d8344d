// Package redaction replaces sensitive values in spans before they leave the agent's memory.
package redaction

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/dalmora-pay/retrace/internal/otlp"
)

// Placeholder replaces redacted content.
const Placeholder = "[REDACTED]"

// Keys of at most maxCachedKeyBytes have their match result cached.
const (
	maxCachedKeyCount = 4096
	maxCachedKeyBytes = 128
)

// Config selects what is redacted. The zero value redacts nothing.
type Config struct {
	Keys        []string
	Patterns    []string
	CardNumbers bool
}

// RegisterFlags binds the fields to flags.
func (config *Config) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&config.Keys, "redact-keys", nil,
		"attribute keys whose values are redacted; case-insensitive, and * matches any text")
	flags.StringArrayVar(&config.Patterns, "redact-pattern", nil,
		"regular expression (RE2) whose matches are redacted in attribute values, names and status messages; repeatable")
	flags.BoolVar(&config.CardNumbers, "redact-card-numbers", false,
		"redact numbers of 13 to 19 digits that pass the Luhn check")
}

// IsEnabled reports whether anything is redacted.
func (config *Config) IsEnabled() bool {
	return len(config.Keys) > 0 || len(config.Patterns) > 0 || config.CardNumbers
}

// Union returns the Config that redacts what either one does.
func (config *Config) Union(other Config) Config {
	return Config{
		Keys: slices.Concat(config.Keys, other.Keys), Patterns: slices.Concat(config.Patterns, other.Patterns),
		CardNumbers: config.CardNumbers || other.CardNumbers,
	}
}

// Redactor applies a Config. It is not thread-safe.
type Redactor struct {
	config      Config
	keyPattern  *regexp.Regexp // Nil if no key is redacted.
	keyMatches  map[string]bool
	patterns    []*regexp.Regexp
	cardNumbers bool
	rewriter    otlp.Rewriter

	lastSource otlp.Source // The input from which source was computed.
	source     otlp.Source
	span, text []byte
}

// New compiles config.
func New(config Config) (*Redactor, error) {
	redactor := &Redactor{config: config, keyMatches: map[string]bool{}, cardNumbers: config.CardNumbers}
	for _, expression := range config.Patterns {
		pattern, err := regexp.Compile(expression)
		if err != nil {
			return nil, fmt.Errorf("compile --redact-pattern: %w", err)
		}
		if pattern.MatchString("") {
			return nil, fmt.Errorf("--redact-pattern=%q matches empty text", expression)
		}
		redactor.patterns = append(redactor.patterns, pattern)
	}
	if len(config.Keys) > 0 {
		var alternatives []string
		for _, key := range config.Keys {
			alternatives = append(alternatives, strings.ReplaceAll(regexp.QuoteMeta(strings.TrimSpace(key)), `\*`, ".*"))
		}
		var err error
		if redactor.keyPattern, err = regexp.Compile("(?is)^(?:" + strings.Join(alternatives, "|") + ")$"); err != nil {
			return nil, fmt.Errorf("compile --redact-keys: %w", err)
		}
	}
	redactor.rewriter = otlp.Rewriter{ReplaceText: redactor.redactText, ReplaceBytes: redactor.redactText, ReplaceValue: redactor.redactValue}
	return redactor, nil
}

// Clone returns an equal Redactor for another goroutine.
func (redactor *Redactor) Clone() *Redactor {
	clone, _ := New(redactor.config) // New has accepted this Config.
	return clone
}

// Redact returns redacted copies of a valid source and span. They are valid until the next call.
func (redactor *Redactor) Redact(source *otlp.Source, span []byte) (*otlp.Source, []byte) {
	if !redactor.config.IsEnabled() {
		return source, span
	}
	if last := &redactor.lastSource; !bytes.Equal(source.Resource, last.Resource) || !bytes.Equal(source.Scope, last.Scope) {
		last.Resource, last.Scope = append(last.Resource[:0], source.Resource...), append(last.Scope[:0], source.Scope...)
		redactor.rewriter.RewriteSource(&redactor.source, source)
	}
	redactor.span = redactor.rewriter.AppendSpan(redactor.span[:0], span)
	return &redactor.source, redactor.span
}

// redactValue replaces the value of a listed key, and a number whose text form needs redaction.
func (redactor *Redactor) redactValue(key []byte, value otlp.Value) otlp.Value {
	if key != nil && redactor.matchKey(key) {
		return otlp.AppendStringValue(nil, []byte(Placeholder))
	}
	if _, isNumber := value.GetNumber(); isNumber {
		redactor.text, _ = value.AppendText(redactor.text[:0])
		if redacted := redactor.redactText(redactor.text); !bytes.Equal(redacted, redactor.text) {
			return otlp.AppendStringValue(nil, redacted)
		}
	}
	return nil
}

func (redactor *Redactor) matchKey(key []byte) bool {
	if redactor.keyPattern == nil {
		return false
	}
	matches, isCached := redactor.keyMatches[string(key)]
	if !isCached {
		matches = redactor.keyPattern.Match(key)
		if len(key) <= maxCachedKeyBytes && len(redactor.keyMatches) < maxCachedKeyCount {
			redactor.keyMatches[string(key)] = matches
		}
	}
	return matches
}

// redactText finds all matches in the original text, so that one replacement cannot hide an overlapping match.
func (redactor *Redactor) redactText(text []byte) []byte {
	var ranges [][]int
	if redactor.cardNumbers {
		ranges = findCardNumbers(text)
	}
	for _, pattern := range redactor.patterns {
		ranges = append(ranges, pattern.FindAllIndex(text, -1)...)
	}
	if len(ranges) == 0 {
		return text
	}
	slices.SortFunc(ranges, slices.Compare)
	var redacted []byte
	end := 0
	for index, match := range ranges {
		if index == 0 || match[0] >= end {
			redacted = append(append(redacted, text[end:match[0]]...), Placeholder...)
		}
		end = max(end, match[1])
	}
	return append(redacted, text[end:]...)
}
