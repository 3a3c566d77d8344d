package client

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFindTraceID(t *testing.T) {
	const expected, other = "4bf92f3577b34da6a3ce929d0e0e4736", "0af7651916cd43dd8448eb211c80319c"
	for _, text := range []string{
		" " + strings.ToUpper(expected) + "\n",
		"traceparent: 00-" + expected + "-00f067aa0ba902b7-01",
		`{"request_id":"` + other + `","traceId":"` + expected + `","span_id":"00f067aa0ba902b7"}`,
		`msg=\"declined\" trace_id=\"` + expected + `\" md5=` + other,
		"ERROR [checkout," + expected + ",00f067aa0ba902b7] declined",
		"http://127.0.0.1:7480/traces/" + expected + "?span=00f067aa0ba902b7",
	} {
		actual, err := FindTraceID(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual.String(), text)
	}
	for text, message := range map[string]string{"xyz": "not hexadecimal", expected + " " + other: "several", expected + "0": "33 characters"} {
		_, err := FindTraceID(text)
		require.ErrorContains(t, err, message)
	}
}

func TestParseDuration(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"300 ms": 300 * time.Millisecond, " 1.5\u00a0S ": 1500 * time.Millisecond, "1 min 30 s": 90 * time.Second, "20 µs": 20 * time.Microsecond, "0": 0,
	} {
		actual, err := ParseDuration(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range []string{"5", "1,5 s", "1 5s", "-1s", ""} {
		_, err := ParseDuration(text)
		require.Error(t, err, text)
	}
}
