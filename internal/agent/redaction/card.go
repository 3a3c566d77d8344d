package redaction

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/dalmora-pay/retrace/internal/agent/pattern"
)

const (
	maxSeparatorCount = 3  // As in "4111 - 1111".
	maxDoubleDigits   = 17 // The significant digits of a floating-point number.
	// minIdentifierExtraBytes is the least count of further hexadecimal digits that makes a number part of an ID.
	minIdentifierExtraBytes = 4
	// maxContextBytes limits the search for the ends of a token. It covers a UUID and a SHA-256 hash.
	maxContextBytes = 64
)

// separators may stand between the groups of a card number, in either case.
var separators = append(listEscapedForms(" -.+_\t\u00a0\u2009\u2010\u2011\u2013\u202f"), "&nbsp;", `\t`)

// listEscapedForms returns each character as it is, URL-encoded once and twice, and as a JSON escape.
func listEscapedForms(characters string) (forms []string) {
	for _, character := range characters {
		encoded := "%" + strings.ReplaceAll(fmt.Sprintf("% x", string(character)), " ", "%")
		forms = append(forms, string(character), encoded, strings.ReplaceAll(encoded, "%", "%25"), fmt.Sprintf(`\u%04x`, character))
	}
	return forms
}

var (
	uuidPattern = regexp.MustCompile(`[[:xdigit:]]{8}(?:-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}`)
	// trackSuffixPattern is the separator, expiry date and service code that follow the number in EMV track 2 data.
	trackSuffixPattern = regexp.MustCompile(`^[Dd]\d\d(?:0[1-9]|1[0-2])\d{3}`)
)

// getCardPrefixExpression returns a regular expression that matches the start of every card number. It sorts the separators,
// because package regexp merges the common prefixes only of adjacent alternatives, and a pattern.Filter visits each of the others
// for every new transition.
func getCardPrefixExpression() string {
	quoted := strings.ReplaceAll(regexp.QuoteMeta(strings.Join(slices.Sorted(slices.Values(separators)), "\n")), "\n", "|")
	return fmt.Sprintf(`[2-9]\d{%d}(?:(?i:%s){0,%d}\d){%d}`, prefixDigits-1, quoted, maxSeparatorCount, minCardDigits-prefixDigits)
}

// findCardNumbers returns each payment card number in text, as docs/redaction.md defines it. Results may overlap.
func findCardNumbers(text []byte) (matches []pattern.Range) {
	for start := 0; start+minCardDigits <= len(text); start++ {
		if !isDigit(text[start]) || start > 0 && isDigit(text[start-1]) && !endsWithEscape(text[:start]) {
			continue
		}
		if end := start + measureCardNumber(text[start:]); end > start && !isInOtherToken(text, start, end) && !isLabeledID(text, start, end) {
			matches = append(matches, pattern.Range{Start: start, End: end})
		}
	}
	return matches
}

// endsWithEscape reports whether text ends with an escape sequence whose digits may precede a card number.
func endsWithEscape(text []byte) bool {
	for _, escape := range [...]struct {
		prefix     string
		digitCount int
	}{{"%", 2}, {"%25", 2}, {`\x`, 2}, {`\u`, 4}, {`\0`, 2}} {
		if start := len(text) - escape.digitCount; start > 0 && bytes.HasSuffix(text[:start], []byte(escape.prefix)) && consistsOf(text[start:], isHexDigit) {
			return true
		}
	}
	return false
}

// measureCardNumber returns the length of the longest card number at the start of text, or 0. A number ends with a whole
// group of digits.
func measureCardNumber(text []byte) (length int) {
	// checksum is the Luhn sum if the number ends at the current digit, and shifted if one more digit follows.
	var checksum, shifted, prefix, groupStart int
	for offset, digitCount := 0, 1; offset < len(text) && isDigit(text[offset]) && digitCount <= maxCardDigits; digitCount++ {
		digit := int(text[offset] - '0')
		if checksum, shifted = shifted+digit, checksum+2*digit%10+digit/5; digitCount <= prefixDigits {
			prefix = 10*prefix + digit
		}
		if offset++; offset < len(text) && isDigit(text[offset]) {
			continue
		}
		if digitCount >= minCardDigits && checksum%10 == 0 && isIssued(prefix, digitCount) {
			length = offset
		}
		if size := offset - groupStart; size < 3 || groupStart == 0 && size != 4 && size != 6 && size != 8 {
			break
		}
		offset += measureSeparators(text[offset:])
		groupStart = offset
	}
	return length
}

func measureSeparators(text []byte) (length int) {
	for count := 0; count < maxSeparatorCount && length < len(text); count++ {
		rest := text[length:]
		index := slices.IndexFunc(separators, func(separator string) bool {
			return rest[0] == separator[0] && len(separator) <= len(rest) && bytes.EqualFold(rest[:len(separator)], []byte(separator))
		})
		if index < 0 {
			break
		}
		length += len(separators[index])
	}
	return length
}

// isInOtherToken reports whether a range of text belongs to a decimal number, a hexadecimal ID or a UUID.
func isInOtherToken(text []byte, start, end int) bool {
	number, tokenStart, tokenEnd := text[start:end], findTokenStart(text, start), end
	for tokenEnd < min(end+maxContextBytes, len(text)) && isAlphanumeric(text[tokenEnd]) {
		tokenEnd++
	}
	integer, fraction, hasPoint := bytes.Cut(number, []byte("."))
	switch {
	case !consistsOf(integer, isDigit) || !consistsOf(fraction, isDigit):
		return isInUUID(text, start, end)
	case hasPoint:
		return len(integer)+len(fraction) <= maxDoubleDigits && !isInDottedName(text, start, end)
	case followsDecimalPoint(text, start) && !isInDottedName(text, findTokenStart(text, start-1), end):
		return true
	case tokenStart == start && trackSuffixPattern.Match(text[end:tokenEnd]):
		return false
	}
	token := bytes.TrimPrefix(text[tokenStart:tokenEnd], []byte("0x"))
	return len(token) >= len(number)+minIdentifierExtraBytes && consistsOf(token, isHexDigit)
}

// findTokenStart returns the start of the letters and digits that end at offset, without those of an escape sequence.
func findTokenStart(text []byte, offset int) int {
	limit := max(offset-maxContextBytes, 0)
	for offset > limit && isAlphanumeric(text[offset-1]) && !endsWithEscape(text[:offset]) {
		offset--
	}
	return offset
}

func followsDecimalPoint(text []byte, offset int) bool {
	if offset == 0 || text[offset-1] != '.' {
		return false
	}
	integer := text[findTokenStart(text, offset-1) : offset-1]
	return len(integer) > 0 && len(integer) <= maxDoubleDigits-minCardDigits && consistsOf(integer, isDigit)
}

// isInDottedName reports whether a dot joins a range of text to a further letter or digit, as it never does a decimal number.
func isInDottedName(text []byte, start, end int) bool {
	return start >= 2 && text[start-1] == '.' && isAlphanumeric(text[start-2]) || end+1 < len(text) && text[end] == '.' && isAlphanumeric(text[end+1])
}

func isInUUID(text []byte, start, end int) bool {
	offset := max(start-maxContextBytes, 0)
	for _, match := range uuidPattern.FindAllIndex(text[offset:min(end+maxContextBytes, len(text))], -1) {
		if offset+match[0] <= start && end <= offset+match[1] {
			return true
		}
	}
	return false
}

func consistsOf(text []byte, isMember func(byte) bool) bool {
	for _, character := range text {
		if !isMember(character) {
			return false
		}
	}
	return true
}

func isDigit(character byte) bool { return character-'0' <= 9 }

func isHexDigit(character byte) bool { return isDigit(character) || (character|0x20)-'a' <= 'f'-'a' }

func isAlphanumeric(character byte) bool {
	return isDigit(character) || (character|0x20)-'a' <= 'z'-'a'
}
