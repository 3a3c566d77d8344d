package settings

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExternalAddressesAgreeWithMatcher(t *testing.T) {
	require.Empty(t, new(Settings).FormatExternalAddresses())
	declared := &Settings{ExternalDestinations: []Destination{
		{Address: "*.Partner.example"}, {Address: "vault:8200"}, {Address: "192.0.2.64/28"}, {Address: "[2001:db8::1]:443"}, {Address: "ledger", Topic: "audit"},
	}}
	expression, matcher := regexp.MustCompile(declared.FormatExternalAddresses()), NewMatcher(declared)
	for address, expected := range map[string]bool{
		"api.partner.example": true, "api.partner.example:443": true, "api-partner.example": false, "api.partner.example.internal": false,
		"vault:8200": true, "vault:82000": false, "vault": false, "192.0.2.79:80": true, "192.0.2.80": false, "[2001:db8::1]:443": true, "ledger": false,
	} {
		require.Equal(t, expected, expression.MatchString(address), address)
		require.Equal(t, expected, matcher.IsExternalDestination(address), address)
	}
}
