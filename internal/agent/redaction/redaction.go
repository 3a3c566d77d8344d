// Package redaction replaces sensitive values in spans before they leave the agent's memory.
//
// One pass over a span tests each value against a single DFA for all patterns and card numbers. Only the fields that it
// cannot rule out are rewritten. See journal/redaction.md.
package redaction

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"

	"github.com/dalmora-pay/retrace/internal/agent/pattern"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// Placeholder replaces redacted content.
const Placeholder = otlp.RedactionPlaceholder

const (
	// Keys of at most maxCachedKeyBytes have their match result cached.
	maxCachedKeyCount    = 4096
	maxCachedKeyBytes    = 128
	maxCachedSourceBytes = 128 << 10
	maxFilterBytes       = 512 << 10
	// maxPatternFilterBytes is shared by the DFAs of the single patterns.
	maxPatternFilterBytes = 512 << 10
	// maxSpanSteps limits pattern.Pattern.AppendMatches for one span or source, and so the time under the buffer's lock and
	// the growth by placeholders.
	maxSpanSteps = 1 << 29
)

// Redactor applies a Config. It is not thread-safe.
type Redactor struct {
	config     Config
	keyPattern *regexp.Regexp // Nil if no key is redacted.
	keyMatches map[string]bool
	patterns   []*pattern.Pattern
	cardPrefix *pattern.Filter // Nil if no card number is redacted.
	filter     *pattern.Filter // For patterns and card numbers together.
	matcher    otlp.Matcher
	rewriter   otlp.Rewriter

	sources     []redactedSource
	sourceBytes int
	span, text  []byte
	usedSteps   int // Of maxSpanSteps.
}

type redactedSource struct{ original, redacted otlp.Source }

// New compiles config.
func New(config Config) (*Redactor, error) {
	redactor := &Redactor{config: config, keyMatches: map[string]bool{}}
	keyExpression, err := convertKeys(config.Keys)
	if keyExpression != "" {
		redactor.keyPattern, err = regexp.Compile(keyExpression)
		redactor.matcher.MatchKey = redactor.matchKey
	}
	if err != nil {
		return nil, fmt.Errorf("--redact-keys: %w", err)
	}
	expressions := splitPatterns(config.Patterns)
	for _, expression := range expressions {
		compiled, err := compilePattern(expression, min(pattern.MaxBytes, maxPatternFilterBytes/len(expressions)))
		if err != nil {
			return nil, fmt.Errorf("--redact-pattern %#q is invalid: %w", expression, err)
		}
		redactor.patterns = append(redactor.patterns, compiled)
	}
	if config.CardNumbers {
		expressions = append(expressions, getCardPrefixExpression())
		redactor.cardPrefix, _ = pattern.NewFilter(maxFilterBytes/4, getCardPrefixExpression()) // The expression is valid.
	}
	if redactor.filter, err = pattern.NewFilter(maxFilterBytes, expressions...); err != nil {
		return nil, fmt.Errorf("--redact-pattern: %w", err)
	}
	redactor.matcher.MatchText, redactor.matcher.MatchNumber = redactor.filter.MayMatch, redactor.mayRedactNumber
	redactor.rewriter = otlp.Rewriter{ReplaceText: redactor.redactText, ReplaceBytes: redactor.redactText, ReplaceValue: redactor.redactValue}
	return redactor, nil
}

// Clone returns an equal Redactor for another goroutine.
func (redactor *Redactor) Clone() *Redactor {
	clone, _ := New(redactor.config) // New has accepted this Config.
	return clone
}

// KeepsSpans reports whether the Config redacts nothing.
func (redactor *Redactor) KeepsSpans() bool {
	return redactor.keyPattern == nil && len(redactor.patterns) == 0 && redactor.cardPrefix == nil
}

// Redact returns the redacted form of a valid source and span: the arguments, or copies that are valid until the next call.
func (redactor *Redactor) Redact(source *otlp.Source, span []byte) (*otlp.Source, []byte) {
	if redactor.KeepsSpans() {
		return source, span
	}
	return redactor.redactSource(source), redactor.redactSpan(span)
}

func (redactor *Redactor) redactSpan(span []byte) []byte {
	redactor.span, redactor.usedSteps = codec.ResetScratch(redactor.span), 0
	for rest := span; len(rest) > 0; {
		start, end := redactor.matcher.FindField(rest)
		if start == len(span) {
			return span
		}
		redactor.span, rest = redactor.appendSpanField(append(redactor.span, rest[:start]...), rest[start:end]), rest[end:]
	}
	redacted := redactor.span
	redactor.span = codec.ResetScratch(redacted) // A large copy must not stay live until the next span.
	return redacted
}

func (redactor *Redactor) redactSource(source *otlp.Source) *otlp.Source {
	const entryBytes = 2 << 10 // It also limits the length of the search.
	for index := range redactor.sources {
		if cached := &redactor.sources[index]; bytes.Equal(source.Scope, cached.original.Scope) && bytes.Equal(source.Resource, cached.original.Resource) {
			return &cached.redacted
		}
	}
	if redactor.sourceBytes > maxCachedSourceBytes {
		redactor.sources, redactor.sourceBytes = nil, 0
	}
	added := redactedSource{original: otlp.Source{Resource: bytes.Clone(source.Resource), Scope: bytes.Clone(source.Scope)}}
	// The host registry, edge_services and the search terms must agree on the name of the service.
	rewriter, service := redactor.rewriter, otlp.GetServiceName(source)
	rewriter.ReplaceValue = func(key []byte, value otlp.Value) otlp.Value {
		if string(key) == "service.name" {
			if text, _ := value.AppendText(nil); bytes.Equal(text, service) {
				return value
			}
		}
		return redactor.redactValue(key, value)
	}
	redactor.usedSteps = 0
	rewriter.RewriteSource(&added.redacted, source)
	redactor.sources = append(redactor.sources, added)
	redactor.sourceBytes += entryBytes + len(source.Resource) + len(source.Scope)
	return &added.redacted
}

// mayRedactNumber leaves the text form of number in redactor.text.
func (redactor *Redactor) mayRedactNumber(number otlp.Value) bool {
	redactor.text, _ = number.AppendText(redactor.text[:0])
	return redactor.filter.MayMatch(redactor.text)
}

// redactValue replaces the value of a listed key, and a number whose text form needs redaction. It keeps a span or trace ID
// that only resembles a card number.
func (redactor *Redactor) redactValue(key []byte, value otlp.Value) otlp.Value {
	if key != nil && redactor.keyPattern != nil && redactor.matchKey(key) {
		return otlp.AppendStringValue(nil, []byte(Placeholder))
	}
	if redactor.cardPrefix != nil && isIDAttribute(key, value) && !redactor.hasPatternMatch(value) {
		return value
	}
	if _, isNumber := value.GetNumber(); isNumber && redactor.mayRedactNumber(value) {
		if redacted := redactor.redactText(redactor.text); !bytes.Equal(redacted, redactor.text) {
			return otlp.AppendStringValue(nil, redacted)
		}
	}
	return nil
}

func (redactor *Redactor) hasPatternMatch(value otlp.Value) bool {
	for element := range value.Scalars() {
		text, _ := element.GetString()
		if slices.ContainsFunc(redactor.patterns, func(compiled *pattern.Pattern) bool { return compiled.Match(text) }) {
			return true
		}
	}
	return false
}

func (redactor *Redactor) matchKey(key []byte) bool {
	matches, isCached := redactor.keyMatches[string(key)]
	if !isCached {
		if matches = redactor.keyPattern.Match(key); len(redactor.keyMatches) == maxCachedKeyCount {
			clear(redactor.keyMatches)
		}
		if len(key) <= maxCachedKeyBytes {
			redactor.keyMatches[string(key)] = matches
		}
	}
	return matches
}

// redactText finds all matches in the original text, so that one replacement cannot hide an overlapping match. It
// replaces the whole text if that needs more than half of the span's remaining steps.
func (redactor *Redactor) redactText(text []byte) []byte {
	if !redactor.filter.MayMatch(text) {
		return text
	}
	var matches []pattern.Range
	if redactor.cardPrefix != nil && redactor.cardPrefix.MayMatch(text) {
		matches = findCardNumbers(text)
	}
	maxSteps := (maxSpanSteps - redactor.usedSteps) / 2
	remainingSteps, isComplete := maxSteps, true
	for index := 0; index < len(redactor.patterns) && isComplete; index++ {
		matches, isComplete = redactor.patterns[index].AppendMatches(matches, text, &remainingSteps)
	}
	if redactor.usedSteps += maxSteps - remainingSteps; !isComplete {
		return []byte(Placeholder)
	}
	if len(matches) == 0 {
		return text
	}
	slices.SortFunc(matches, func(a, b pattern.Range) int { return a.Start - b.Start })
	redacted, end := make([]byte, 0, len(text)+len(Placeholder)), 0
	for _, match := range matches {
		if match.Start >= end {
			redacted = append(append(redacted, text[end:match.Start]...), Placeholder...)
		}
		end = max(end, match.End)
	}
	return append(redacted, text[end:]...)
}
