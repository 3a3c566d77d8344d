package settings

import (
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

// FormatExternalAddresses returns a regular expression that matches the lower-case "host" and "host:port" of the destinations
// that are declared by address alone, or "" if there are none. Go, Java, Python and JavaScript read it alike. It omits
// IPv6 prefixes, whose addresses have many spellings.
func (s *Settings) FormatExternalAddresses() string {
	var alternatives []string
	for _, declared := range s.ExternalDestinations {
		if d := compileDestination(declared); declared == (Destination{Address: declared.Address}) && !d.prefix.Addr().Is6() {
			alternatives = append(alternatives, d.formatAddressExpression())
		}
	}
	if alternatives == nil {
		return ""
	}
	return "^(?:" + strings.Join(alternatives, "|") + ")$"
}

func (d *compiledDestination) formatAddressExpression() string {
	var literals []string
	for _, literal := range d.host {
		literals = append(literals, regexp.QuoteMeta(string(literal)))
	}
	host := strings.Join(literals, ".*")
	if d.prefix.IsValid() {
		host = formatPrefixExpression(d.prefix.Masked())
	} else if strings.Contains(host, ":") {
		host = `\[?` + host + `\]?`
	}
	if d.port == 0 {
		return host + `(?::\d+)?`
	}
	return host + ":" + strconv.Itoa(d.port)
}

// formatPrefixExpression matches the addresses of an IPv4 prefix.
func formatPrefixExpression(prefix netip.Prefix) string {
	var octets []string
	for index, first := range prefix.Addr().As4() {
		values := []string{`\d+`}
		if fixedBitCount := min(prefix.Bits()-8*index, 8); fixedBitCount > 0 {
			values = nil
			for offset := range 1 << (8 - fixedBitCount) {
				values = append(values, strconv.Itoa(int(first)+offset))
			}
		}
		octets = append(octets, "(?:"+strings.Join(values, "|")+")")
	}
	return strings.Join(octets, `\.`)
}
