package settings

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strings"
	"testing"
	"unicode/utf16"

	"github.com/stretchr/testify/require"
)

var acceptingValidators = Validators{func([]byte) error { return nil }, func(Redaction) error { return nil }}

func applyDocument(t testing.TB, current *Settings, document string) *Settings {
	t.Helper()
	update, err := ParseUpdate([]byte(document), acceptingValidators)
	require.NoError(t, err, document)
	delete(update, revisionKey)
	updated, err := current.ApplyUpdate(update)
	require.NoError(t, err)
	return updated
}

const fullDocument = `external_destinations:
  - "*.partner.example"
  - topic=audit
  - {attribute: peer.service, equals: fraud-api}
edge_services: [web, mobile]
export_wait: 10s
rules:
  - &base {name: a, trace_id_ratio: .5, attribute: {key: code, equals: 05}}
  - {<<: *base, name: b, dry_run: True}
redaction:
  keys: [password, card.cvv]
  patterns: ['\d{1,3} x']
  card_numbers: true
indexed_attributes: [payment.id, order.id]
trigger_limits: {risk_check: 1000, noisy: mute}
`

func TestFormsOfOneDocumentGiveTheSameSettings(t *testing.T) {
	const expected = `{"cluster_id":"","revision":1,
		"external_destinations":["*.partner.example",{"topic":"audit"},{"attribute":"peer.service","equals":"fraud-api"}],
		"edge_services":["web","mobile"],"export_wait":"10s","max_deferral":"10m0s",
		"rules":[{"name":"a","trace_id_ratio":0.5,"attribute":{"key":"code","equals":"05"}},
			{"name":"b","dry_run":true,"trace_id_ratio":0.5,"attribute":{"key":"code","equals":"05"}}],
		"redaction":{"keys":["password","card.cvv"],"patterns":["\\d{1,3} x"],"card_numbers":true},
		"indexed_attributes":["payment.id","order.id"],"trigger_limits":{"noisy":0,"risk_check":1000}}`
	var printed bytes.Buffer
	require.NoError(t, WriteYAML(&printed, []byte(expected)))
	wide, err := binary.Append(nil, binary.LittleEndian, utf16.Encode([]rune("\ufeff"+fullDocument)))
	require.NoError(t, err)
	for name, document := range map[string]string{
		"YAML": fullDocument, "JSON with tabs": expected, "printed": printed.String(), "UTF-16": string(wide),
		"BOM and CRLF":      "\ufeff" + strings.ReplaceAll(fullDocument, "\n", "\r\n"),
		"document markers":  "# Settings\n---\n" + fullDocument + "---\n",
		"hyphens":           strings.Replace(fullDocument, "edge_services", "edge-services", 1),
		"comma in element":  strings.Replace(fullDocument, "[password, card.cvv]", "\n    - password, card.cvv", 1),
		"block of keys":     strings.Replace(fullDocument, "[password, card.cvv]", "|\n    password\n    card.cvv", 1),
		"folded keys":       strings.Replace(fullDocument, "[password, card.cvv]", ">\n    password,\n    card.cvv", 1),
		"block of patterns": strings.Replace(fullDocument, `['\d{1,3} x']`, "|\n    \\d{1,3} x", 1),
		"scalar list":       strings.Replace(fullDocument, "[web, mobile]", "web, mobile,", 1),
	} {
		require.JSONEq(t, expected, string(applyDocument(t, NewDefault(), document).Encode()), name)
	}
}

func TestKeyWithASpaceIsNotSplit(t *testing.T) {
	applied := applyDocument(t, NewDefault(), "redaction: {keys: [card number]}\nindexed_attributes: [order id]")
	require.Equal(t, []string{"card number"}, applied.Redaction.Keys)
	require.Equal(t, []string{"order id"}, applied.IndexedAttributes)
}

func TestControlCharactersSurviveTheRoundTripThroughYAML(t *testing.T) {
	current := NewDefault()
	for _, character := range "\x1b\x7f\u0085\u009b\u2028\u2029\ufeff\ufffe\uffff" {
		current.TriggerLimits["a "+string(character)+" b"] = 1
	}
	var printed strings.Builder
	require.NoError(t, WriteYAML(&printed, current.Encode()))
	require.False(t, strings.ContainsAny(printed.String(), "\x1b\x7f\u0085\u009b"), "%q", printed.String())
	require.Equal(t, current.TriggerLimits, applyDocument(t, NewDefault(), printed.String()).TriggerLimits)
}

func TestUpdateReplacesOnlyTheKeysThatItNames(t *testing.T) {
	first := applyDocument(t, NewDefault(), fullDocument)
	require.Same(t, first, applyDocument(t, first, string(first.Encode())))
	second := applyDocument(t, first, "trigger_limits: {other: 5}\nedge_services: []")
	expected := *first
	expected.Revision, expected.TriggerLimits, expected.EdgeServices = 2, map[string]float64{"other": 5}, []string{}
	require.Equal(t, &expected, second)
}

func TestInvalidDocumentIsRefusedWithItsCause(t *testing.T) {
	for document, expected := range map[string]string{
		"":                                   "empty",
		"[a]":                                "expected a mapping",
		"\nedge_service: [a]":                `line 2: unknown key "edge_service"`,
		"redaction:\nkeys: [a]":              "redaction has no value",
		"redaction: {key: [a]}":              `unknown key "key"`,
		"export_wait: 6":                     "with a unit",
		"export_wait: 1m":                    "to 30s",
		"export_wait: 1s\nexport-wait: 2s":   "set twice",
		"export_wait: 1s\n---\nrules: []":    "second",
		"external_destinations: [*.example]": "needs quotes",
		"external_destinations: [https://a.example]": "no scheme",
		"external_destinations: [{equals: a}]":       "needs the key",
		"external_destinations: [topic=]":            "expected an address",
		"trigger_limits: {a: -1}":                    `limit of "a"`,
		"trigger_limits: {a: }":                      `limit of "a"`,
		"trigger_limits: {a: .nan}":                  `limit of "a"`,
		"rules: &a [*a]":                             "contains itself",
		strings.Repeat(" ", MaxBytes+1):              "exceeds",
	} {
		_, err := ParseUpdate([]byte(document), acceptingValidators)
		require.ErrorContains(t, err, expected)
	}
}

func TestRulesReachTheirValidatorOnTheirOwnLines(t *testing.T) {
	validators := Validators{ValidateRuleFile: func(content []byte) error { return errors.New(strings.Split(string(content), "\n")[3]) }}
	_, err := ParseUpdate([]byte("export_wait: 1s\nrules:\n  - name: a\n    eror: true"), validators)
	require.ErrorContains(t, err, `"eror": true`)
}

func TestVersionOfAnotherClusterOrALaterRevisionSupersedes(t *testing.T) {
	applied := Version{"a", 5}
	for offered, expected := range map[Version]bool{{"a", 4}: false, applied: false, {"a", 6}: true, {"b", 0}: true} {
		require.Equal(t, expected, offered.Supersedes(applied), offered)
	}
}

func TestJSONWithSurrogatePairsIsRead(t *testing.T) {
	actual := applyDocument(t, NewDefault(), `{"edge_services": ["\ud83d\ude00", "\\ud83d\\ude00"]}`).EdgeServices
	require.Equal(t, []string{"\U0001F600", `\ud83d\ude00`}, actual)
}
