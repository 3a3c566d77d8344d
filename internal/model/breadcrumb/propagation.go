package breadcrumb

import (
	"encoding/json"
	"regexp"

	"github.com/dalmora-pay/retrace/internal/model"
)

// Propagation is what an agent tells the Go library about its cluster. It has a JSON form, and is immutable once shared.
type Propagation struct {
	// Key is nil until the agent has reached its cluster once.
	Key *Key `json:"key,omitempty"`
	// ExternalAddresses, unless it is nil, matches the lower-case "host" or "host:port" of the calls that get no breadcrumb.
	ExternalAddresses *regexp.Regexp `json:"external_addresses,omitempty"`
	// ExternalAddressText replaces ExternalAddresses in the agent, which only passes the expression on. Compiling a long one
	// would exceed its memory bound.
	ExternalAddressText string `json:"-"`
}

// MarshalJSON encodes either form of the expression as external_addresses.
func (p Propagation) MarshalJSON() ([]byte, error) {
	if p.ExternalAddresses != nil {
		p.ExternalAddressText = p.ExternalAddresses.String()
	}
	return json.Marshal(struct {
		Key  *Key   `json:"key,omitempty"`
		Text string `json:"external_addresses,omitempty"`
	}{p.Key, p.ExternalAddressText})
}

// DescribeForPlugin returns the JSON fields that a plug-in on this host gets, which has no cipher.
func (p Propagation) DescribeForPlugin(host model.HostKey, grpcPort string) map[string]string {
	return map[string]string{"token": string(p.Key.AppendToken(nil, host)), "external_addresses": p.ExternalAddressText, "grpc_port": grpcPort}
}
