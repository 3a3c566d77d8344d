package breadcrumb

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestFindHost(t *testing.T) {
	key := NewKey("cluster")
	for traceState, expected := range map[string]model.HostKey{
		"":                        0,
		"retrace=":                0,
		"myretrace=web-1":         0,
		"a=1, retrace=web-1 ,b=2": model.HashHostName("web-1"),

		"retrace=1:00f067aa0ba902b7:0000000000000007:00000000000000ab": 0xab,
		"retrace=" + key.Format(Exact{Caller: 0xab}):                   0xab,
		"retrace=" + NewKey("other").Format(Exact{Caller: 0xab}):       0,
	} {
		require.Equal(t, expected, key.FindHost([]byte(traceState)), traceState)
	}
}

func TestRemoveMember(t *testing.T) {
	for traceState, expected := range map[string]string{
		"retrace=1": "", "a=1, retrace=1": "a=1", "retrace=1,a=1,retrace=2,b=2": "a=1,b=2", "myretrace=1": "myretrace=1",
	} {
		require.Equal(t, expected, string(RemoveMember([]byte(traceState))))
	}
}

func FuzzParse(f *testing.F) {
	key := NewKey("cluster")
	f.Add(key.Format(Exact{ParentSpanID: [8]byte{1}, CallID: 2, Caller: 3, IsMessage: true}) + unsampledSuffix)
	f.Add("1:00f067aa0ba902b7:0000000000000007:00000000000000ab")
	f.Fuzz(func(t *testing.T, value string) {
		if exact, isVerified := key.Parse([]byte(value)); isVerified {
			require.Equal(t, strings.ToLower(strings.TrimSuffix(value, unsampledSuffix)), key.Format(exact))
		}
	})
}
