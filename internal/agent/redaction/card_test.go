package redaction

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var cardSampleCount = flag.Int("card-samples", 10_000, "samples for each error rate of card detection")

func newCardRedactor(t *testing.T) func(string) string {
	redactor, err := New(Config{CardNumbers: true})
	require.NoError(t, err)
	return func(text string) string { return string(redactor.redactText([]byte(text))) }
}

func generateDigits(random *rand.Rand, count int) (digits string) {
	for range count {
		digits += strconv.Itoa(random.IntN(10))
	}
	return digits
}

func generateHex(random *rand.Rand, count int) string {
	return fmt.Sprintf("%016x%016x%016x%016x", random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64())[:count]
}

// generateCard fills a format: # is a random digit, and the last one is the Luhn check digit.
func generateCard(random *rand.Rand, format string) string {
	card, sum, isDoubled := []byte(format), 0, true
	for index := len(card) - 2; index >= 0; index-- {
		if card[index] == '#' {
			card[index] = generateDigits(random, 1)[0]
		}
		if digit := int(card[index] - '0'); card[index] != ' ' {
			if isDoubled {
				digit = []int{0, 2, 4, 6, 8, 1, 3, 5, 7, 9}[digit]
			}
			sum, isDoubled = sum+digit, !isDoubled
		}
	}
	card[len(card)-1] = '0' + byte((10-sum%10)%10)
	return string(card)
}

func TestCardFalseNegativeRate(t *testing.T) {
	formats := []string{
		"4### #### #### ####", "4### ### ### ###", "4### #### #### #### ###", "51## #### #### ####", "55## #### #### ####",
		"2221 #### #### ####", "2720 #### #### ####", "34## ###### #####", "37## ###### #####", "36## ###### ####", "305# ###### ####",
		"6011 #### #### ####", "65## #### #### ####", "353# #### #### ####", "62## #### #### ####", "62#### #############",
		"6759 #### #####", "5018 #### #### #### ##", "2200 #### #### ####", "82## #### #### ####", "9792 #### #### ####",
	}
	groupSeparators := []string{"", " ", "-", ".", "+", "%20", "%2D", "%2d", "\u00a0", " - ", `\u0020`}
	contexts := []string{
		"CARD", `{"pan":"CARD"}`, `{"pan":CARD,"cvv":123}`, `\u0022CARD\u0022`, `\\u0027CARD\\u0027`, `\u003eCARD\u003c`, `a\nCARD\n`,
		`\x22CARD\x22`, "pan%3DCARD%26", "%22CARD%22", "%2522CARD%2522", "&#34;CARD&#34;", "<pan>CARD</pan>", "/cards/CARD/charge",
		"Declined CARD.", "12.50,CARD,EUR", "7 CARD 12/29 123", "cardCARD", "card_CARD", "cache.v2.CARD.json", "%BCARD^DOE/J^2912",
		";CARD=29121010000?", "CARDD29121010000", "CARD.0",
	}
	redactText, random, missedCount := newCardRedactor(t), rand.New(rand.NewPCG(1, 2)), 0
	choose := func(values []string) string { return values[random.IntN(len(values))] }
	for range *cardSampleCount {
		card := strings.ReplaceAll(generateCard(random, choose(formats)), " ", choose(groupSeparators))
		before, after, _ := strings.Cut(choose(contexts), "CARD")
		keptBefore, keptAfter, isRedacted := strings.Cut(redactText(before+card+after), Placeholder)
		if !isRedacted || !strings.HasPrefix(before, keptBefore) || !strings.HasSuffix(after, keptAfter) {
			missedCount++
			t.Errorf("a digit of the card number remains in %q", before+card+after)
		}
	}
	t.Logf("%d of %d card numbers missed", missedCount, *cardSampleCount)
}

func TestEveryPromisedFormOfACardNumberIsRedacted(t *testing.T) {
	redactText, random := newCardRedactor(t), rand.New(rand.NewPCG(5, 6))
	for _, character := range " -.+_" {
		for _, format := range []string{"%c", "%%%02X", "%%%02x", "%%25%02X", `\u%04X`, `\u%04x`} {
			card := strings.ReplaceAll(generateCard(random, "4### #### #### ####"), " ", fmt.Sprintf(format, character))
			require.Equal(t, Placeholder, redactText(card))
		}
	}
	for _, format := range []string{"merchant.1042.%s.declined", "merchant.1042.%s", "1042.%s.declined"} {
		require.Equal(t, fmt.Sprintf(format, Placeholder), redactText(fmt.Sprintf(format, "4111111111111111")))
	}
	require.Equal(t, Placeholder, redactText(generateCard(random, "4#################")))
	require.Equal(t, "It is 0.4111111111111111.", redactText("It is 0.4111111111111111."))
}

// isVisaNumberOf18Digits reports whether text is a valid card number of that kind, and so no false positive.
func isVisaNumberOf18Digits(text string) bool {
	if len(text) != 18 || text[0] != '4' || strings.TrimLeft(text, "0123456789") != "" {
		return false
	}
	sum := 0
	for index := 0; index < len(text); index += 2 {
		sum += []int{0, 2, 4, 6, 8, 1, 3, 5, 7, 9}[text[index]-'0'] + int(text[index+1]-'0')
	}
	return sum%10 == 0
}

func TestCardFalsePositiveRate(t *testing.T) {
	redactText, random := newCardRedactor(t), rand.New(rand.NewPCG(3, 4))
	generateTime := func() time.Time { return time.Unix(1.6e9+random.Int64N(4e8), random.Int64N(1e9)).UTC() }
	generateID := func(digitCount int) func() any {
		return func() any { return strconv.Itoa(1+random.IntN(9)) + generateDigits(random, digitCount-1) }
	}
	for _, kind := range []struct {
		name       string
		maxPercent float64
		generate   func() any
	}{
		{"double", 0, func() any { return random.Float64() * []float64{1, 100, 1e4, 1e6}[random.IntN(4)] }},
		{"compact timestamp", 0, func() any { return generateTime().Format("20060102150405") + generateDigits(random, 3*random.IntN(2)) }},
		{"formatted timestamp", 0, func() any { return generateTime().Format("2006-01-02 15.04.05.000000") }},
		{"Unix timestamp", 0, func() any { return generateTime().UnixNano() / []int64{1, 1e3, 1e6}[random.IntN(3)] }},
		{"hexadecimal ID of 16 digits", 0.03, func() any { return generateHex(random, 16) }},
		{"hexadecimal ID of 24 to 64 digits", 0.001, func() any { return generateHex(random, []int{24, 32, 40, 64}[random.IntN(4)]) }},
		{"UUID", 0, func() any {
			id := generateHex(random, 32)
			return strings.Join([]string{id[:8], id[8:12], id[12:16], id[16:20], id[20:]}, "-")
		}},
		{"decimal ID of 13 digits", 1.5, generateID(13)},
		{"decimal ID of 14 digits", 1, generateID(14)},
		{"decimal ID of 15 digits", 0.7, generateID(15)},
		{"decimal ID of 16 digits", 5.5, generateID(16)},
		{"decimal ID of 17 digits", 0.6, generateID(17)},
		{"decimal ID of 18 digits", 0.6, generateID(18)},
		{"decimal ID of 19 digits", 4, generateID(19)},
		{"decimal ID of 20 digits", 0, generateID(20)},
	} {
		alteredCount := 0
		for range *cardSampleCount {
			if text := fmt.Sprint(kind.generate()); isVisaNumberOf18Digits(text) {
				require.Equal(t, Placeholder, redactText(text), text)
			} else if redactText(text) != text {
				alteredCount++
			}
		}
		percent := 100 * float64(alteredCount) / float64(*cardSampleCount)
		if t.Logf("%s: %.4f%% altered", kind.name, percent); percent > kind.maxPercent {
			t.Errorf("%s: expected at most %v%%", kind.name, kind.maxPercent)
		}
	}
}
