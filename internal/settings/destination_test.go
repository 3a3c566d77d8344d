package settings

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListedNameWithACommaDeclaresOnlyItself(t *testing.T) {
	for _, topic := range []string{"events,audit", "events,", ",events"} {
		source, span := encodeCall(t, "kind=producer messaging.destination.name="+topic)
		name, _ := NewMatcher(NewDefault()).ClassifyCall(nil, &source, span)
		for _, format := range []string{"external_destinations: [%q]", "external_destinations: %q"} {
			require.Equal(t, []Destination{{Topic: topic}}, applyDocument(t, NewDefault(), fmt.Sprintf(format, name)).ExternalDestinations)
		}
	}
}

func TestCommaSeparatesDestinationsOutsideAName(t *testing.T) {
	actual := applyDocument(t, NewDefault(), `external_destinations: "a.example,, b.example ,topic=a,b , scope=c,topic=d\nc.example,a.example,"`)
	expected := []Destination{{Address: "a.example"}, {Address: "b.example"}, {Topic: "a,b"}, {Scope: "c"}, {Topic: "d"}, {Address: "c.example"}}
	require.Equal(t, expected, actual.ExternalDestinations)
	_, err := ParseUpdate([]byte("external_destinations: topic=audit, bank.example"), acceptingValidators)
	require.ErrorContains(t, err, "one name or several destinations")
}

func TestDeclaredPortMatchesThePortOfTheURL(t *testing.T) {
	matcher := NewMatcher(applyDocument(t, NewDefault(), `external_destinations: ["bank:80", "vault:443"]`))
	for attributes, expected := range map[string]bool{
		"http.url=http://bank/pay": true, "url.full=HTTPS://vault": true, "server.address=vault url.full=https://Vault/key": true,
		"server.address=bank url.full=https://bank:80/": true, "url.full=https://bank/pay": false, "url.full=ftp://bank/": false,
		"server.address=bank url.full=http://bank:8080/": false, "server.address=bank server.port=8080 url.full=http://bank/": false,
		"server.address=bank url.full=http://ledger/": false, "server.address=bank": false,
	} {
		source, span := encodeCall(t, attributes)
		_, actual := matcher.ClassifyCall(nil, &source, span)
		require.Equal(t, expected, actual, attributes)
	}
}

func TestCallPortOmitsTheDefaultPortOfTheURL(t *testing.T) {
	for attributes, expected := range map[string]uint16{
		"url.full=http://ledger/pay": 0, "server.address=ledger url.full=https://ledger/pay": 0,
		"url.full=http://ledger:8080/pay": 8080, "server.address=ledger server.port=80 url.full=http://ledger/pay": 80,
	} {
		source, span := encodeCall(t, attributes)
		actual, _ := GetCallPorts(&source, span)
		require.Equal(t, expected, actual, attributes)
	}
}
