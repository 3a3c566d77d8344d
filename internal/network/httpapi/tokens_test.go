package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokenFileForms(t *testing.T) {
	const secret = "retrace_read_ABCDEFGH"
	for content, expectedName := range map[string]string{
		secret:                                   "read.token:1",
		"\uFEFF" + secret + "\r\n":               "read.token:1",
		"####################\r\r " + secret:     "read.token:3",
		secret + "\tname=grafana\u00a0# rotated": "grafana",
	} {
		actual, err := parseTokenFile("read.token", []byte(content))
		require.NoError(t, err, content)
		require.Equal(t, []namedToken{{secret, expectedName}}, actual)
	}
	for content, expected := range map[string]string{
		"--------------------\n" + secret: "line 1 of read.token has no letter",
		"the-name-of-a-team " + secret:    "not of the form",
		"Bearer " + secret:                "not of the form",
		"name=the-name-of-a-team":         "not of the form",
		`"` + secret + `"`:                "quotation mark",
		secret + "\u200b":                 "printable ASCII",
		"\xff\xfer\x00":                   "UTF-16",
	} {
		_, err := parseTokenFile("read.token", []byte(content))
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), secret)
	}
}
