package settings

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
)

const (
	topicPrefix = "topic="
	scopePrefix = "scope="
)

// Destination declares calls whose callee is outside the fleet. A call matches if it passes every field that is set.
// In each field but Attribute, * stands for any text.
type Destination struct {
	Address   string `json:"address,omitempty"` // HOST, HOST:PORT or a CIDR prefix.
	Topic     string `json:"topic,omitempty"`
	Scope     string `json:"scope,omitempty"`
	Attribute string `json:"attribute,omitempty"` // The key of a span attribute.
	Equals    string `json:"equals,omitempty"`    // The text of that attribute's value. Empty accepts any value.
}

// destinationFields is Destination without its JSON methods.
type destinationFields Destination

// ParseDestination reads the string form, which Matcher.ClassifyCall writes: an address, topic=NAME or scope=NAME.
func ParseDestination(text string) Destination {
	if topic, isTopic := strings.CutPrefix(text, topicPrefix); isTopic {
		return Destination{Topic: topic}
	}
	if scope, isScope := strings.CutPrefix(text, scopePrefix); isScope {
		return Destination{Scope: scope}
	}
	return Destination{Address: text}
}

// MarshalJSON writes a destination that has only an address as a string.
func (d Destination) MarshalJSON() ([]byte, error) {
	if d == (Destination{Address: d.Address}) {
		return json.Marshal(d.Address)
	}
	return json.Marshal(destinationFields(d))
}

// UnmarshalJSON reads a string or an object.
func (d *Destination) UnmarshalJSON(data []byte) error {
	if text := ""; json.Unmarshal(data, &text) == nil {
		*d = ParseDestination(text)
		return nil
	}
	return json.Unmarshal(data, (*destinationFields)(d))
}

func (d Destination) validateFields() error {
	if d.Equals != "" && d.Attribute == "" {
		return errors.New("equals needs the key of an attribute in attribute")
	}
	if d == (Destination{}) {
		return errors.New("expected an address, topic, scope or attribute")
	}
	if strings.Contains(d.Attribute, "=") {
		return fmt.Errorf("attribute %q contains =; write {attribute: KEY, equals: VALUE}", d.Attribute)
	}
	if _, err := netip.ParsePrefix(d.Address); err == nil || d.Address == "" {
		return nil
	}
	host, port := splitHostPort([]byte(d.Address))
	_, portError := strconv.ParseUint(string(port), 10, 16)
	if len(host) == 0 || strings.ContainsAny(d.Address, "/=@?,;\\^$\"' \t") || host[0] == '.' ||
		len(port) > 0 && string(port) != "*" && portError != nil {
		return fmt.Errorf(`address %q is not HOST, HOST:PORT or a CIDR prefix; write it as in "*.partner.example", with no scheme or path`, d.Address)
	}
	return nil
}
