package codec

import (
	"strconv"
	"testing"
)

func TestParseHex64AgreesWithStrconvForEveryByteAtEveryIndex(t *testing.T) {
	for _, text := range []string{"0123456789abcdef", "FFFFFFFFFFFFFFFF", "0000000000000000", "9a9A9f9F0a0A0f0F"} {
		for index := range len(text) {
			for character := range 256 {
				digits := [16]byte([]byte(text))
				digits[index] = byte(character)
				expected, err := strconv.ParseUint(string(digits[:]), 16, 64)
				if actual, isValid := ParseHex64(&digits); isValid != (err == nil) || isValid && actual != expected {
					t.Fatalf("%q: expected %x and error %v, actual %x and isValid=%t", digits, expected, err, actual, isValid)
				}
			}
		}
	}
}
