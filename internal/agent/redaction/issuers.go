package redaction

import "slices"

const (
	minCardDigits = 13
	maxCardDigits = 19
	prefixDigits  = 4
)

// issuerRange gives the lengths of the card numbers whose first prefixDigits digits are from first to last.
type issuerRange struct {
	first, last int
	lengths     []int
}

var anyLength = []int{13, 14, 15, 16, 17, 18, 19}

// issuerRanges is the table of docs/redaction.md. Ranges may overlap.
var issuerRanges = []issuerRange{
	{2200, 2205, []int{16, 17, 18, 19}},         // Mir, Borica.
	{2221, 2720, []int{16}},                     // Mastercard.
	{3000, 3099, []int{14, 16, 19}},             // Diners Club.
	{3400, 3499, []int{15}},                     // American Express.
	{3528, 3589, []int{16, 17, 18, 19}},         // JCB.
	{3600, 3699, []int{14, 16, 19}},             // Diners Club.
	{3700, 3799, []int{15}},                     // American Express.
	{3800, 3999, []int{14, 16, 19}},             // Diners Club, Hipercard.
	{4000, 4999, []int{13, 16, 18, 19}},         // Visa.
	{5000, 6999, []int{16}},                     // Mastercard, Maestro, Discover, RuPay, Elo and national networks.
	{5000, 5099, []int{18, 19}},                 // Maestro, Verve.
	{5018, 5020, anyLength},                     // Maestro.
	{5038, 5038, anyLength},                     // Maestro.
	{5600, 6999, []int{19}},                     // Maestro, Discover.
	{5893, 5893, anyLength},                     // Maestro.
	{6011, 6011, []int{17, 18}},                 // Discover.
	{6200, 6299, []int{14, 15, 17, 18}},         // UnionPay.
	{6304, 6304, anyLength},                     // Maestro.
	{6703, 6703, []int{17}},                     // Bancontact.
	{6759, 6763, anyLength},                     // Maestro.
	{8100, 8171, []int{14, 15, 16, 17, 18, 19}}, // UnionPay.
	{8172, 8299, []int{16}},                     // RuPay.
	{8600, 8600, []int{16}},                     // Uzcard.
	{9704, 9704, []int{16, 19}},                 // Napas.
	{9792, 9792, []int{16}},                     // Troy.
	{9860, 9860, []int{16}},                     // Humo.
}

func isIssued(prefix, digitCount int) bool {
	return slices.ContainsFunc(issuerRanges, func(issuer issuerRange) bool {
		return issuer.first <= prefix && prefix <= issuer.last && slices.Contains(issuer.lengths, digitCount)
	})
}
