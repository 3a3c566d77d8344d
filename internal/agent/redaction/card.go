package redaction

import (
	"bytes"
	"regexp"
)

var hexIdentifierPattern = regexp.MustCompile(`\b(?:[[:xdigit:]]{32}|[[:xdigit:]]{8}(?:-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12})\b`)

const (
	minCardDigits = 13
	maxCardDigits = 19
)

// findCardNumbers returns the start and end offsets of each payment card number: 13 to 19 digits that start with
// 2 to 6, 8 or 9 and pass the Luhn check, with no digit directly before or after them. Groups of digits may be
// separated by one hyphen or space, which may be URL-encoded. Unix timestamps start with 1, so they stay.
func findCardNumbers(text []byte) (ranges [][]int) {
	for start := 0; start+minCardDigits <= len(text); start++ {
		if first := text[start]; first < '2' || first > '9' || first == '7' || start > 0 && isDigit(text[start-1]) && !followsPercentEscape(text, start) {
			continue
		}
		if length := measureCardNumber(text[start:]); length > 0 && !isInHexIdentifier(text, start, length) {
			ranges = append(ranges, []int{start, start + length})
		}
	}
	return ranges
}

// followsPercentEscape reports whether text[:offset] ends with a URL escape such as %20.
func followsPercentEscape(text []byte, offset int) bool { return offset >= 3 && text[offset-3] == '%' }

// measureCardNumber returns the length of the longest card number at the start of text, or 0.
func measureCardNumber(text []byte) (length int) {
	// checksum is the Luhn sum if the number ends at the current digit, and shifted if one more digit follows.
	checksum, shifted := 0, 0
	for offset, digitCount := 0, 1; offset < len(text) && isDigit(text[offset]) && digitCount <= maxCardDigits; digitCount++ {
		digit := int(text[offset] - '0')
		checksum, shifted = shifted+digit, checksum+2*digit%10+digit/5
		if offset++; offset < len(text) && isDigit(text[offset]) {
			continue
		}
		if digitCount >= minCardDigits && checksum%10 == 0 {
			length = offset
		}
		offset += measureSeparator(text[offset:])
	}
	return length
}

func measureSeparator(text []byte) int {
	for _, separator := range [...]string{" ", "-", "+", "%20", "\u00a0"} {
		if len(text) >= len(separator) && string(text[:len(separator)]) == separator {
			return len(separator)
		}
	}
	return 0
}

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

// isInHexIdentifier reports whether a range of text is inside a 128-bit hexadecimal ID or a UUID, whose digits may
// pass the Luhn check by chance.
func isInHexIdentifier(text []byte, offset, length int) bool {
	const margin = 37 // The length of a UUID and one delimiter.
	start := max(offset-margin, 0)
	for _, match := range hexIdentifierPattern.FindAllIndex(text[start:min(offset+margin, len(text))], -1) {
		identifier := text[start+match[0] : start+match[1]]
		if match[0] <= offset-start && offset-start+length <= match[1] && bytes.ContainsAny(identifier, "abcdefABCDEF") {
			return true
		}
	}
	return false
}
