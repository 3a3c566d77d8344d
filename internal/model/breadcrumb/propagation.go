package breadcrumb

import "regexp"

// Propagation is what an agent tells the Go library about its cluster. It has a JSON form, and is immutable once shared.
type Propagation struct {
	// Key is nil until the agent has reached its cluster once.
	Key *Key `json:"key,omitempty"`
	// ExternalAddresses, unless it is nil, matches the lower-case "host" or "host:port" of the calls that get no breadcrumb.
	ExternalAddresses *regexp.Regexp `json:"external_addresses,omitempty"`
}
