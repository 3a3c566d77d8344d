// Package model defines the values that the library, the agent, the coordinator and the store exchange.
// It performs no I/O and imports no server dependency.
package model

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"
	"net/netip"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// TraceID is a W3C trace ID. The zero value is invalid.
type TraceID [16]byte

// ParseTraceID parses 1 to 32 hexadecimal digits in either case and pads them on the left.
func ParseTraceID(text string) (TraceID, error) {
	var id TraceID
	const digitCount = 2 * len(id)
	if text == "" || len(text) > digitCount {
		return id, fmt.Errorf("trace ID has %d characters, expected 1 to %d hexadecimal digits", len(text), digitCount)
	}
	if _, err := hex.Decode(id[:], []byte(strings.Repeat("0", digitCount-len(text))+text)); err != nil {
		return TraceID{}, fmt.Errorf("trace ID %q is not hexadecimal", text)
	}
	if id == (TraceID{}) {
		return id, errors.New("trace ID must not be zero")
	}
	return id, nil
}

// String returns 32 lower-case hexadecimal digits.
func (id TraceID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id TraceID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *TraceID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseTraceID(string(text))
	return err
}

// Hash hashes all 16 bytes, because the upper half of a trace ID may be zero. Stored data depends on this function.
// An agent calls it several times per record, so it is two multiplications that the compiler inlines.
func (id TraceID) Hash() uint64 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(id[:]), 0x9e3779b97f4a7c15)
	high, low = bits.Mul64(high^low^binary.LittleEndian.Uint64(id[8:]), 0xbf58476d1ce4e5b9)
	return high ^ low
}

// Shard returns the index of the shard that owns the trace. It uses the lower half of Hash.
func (id TraceID) Shard(shardCount int) int { return int(uint32(id.Hash()) % uint32(shardCount)) }

// Fingerprint identifies a trace in an agent's indexes. Different traces may share one.
type Fingerprint uint32

// Fingerprint returns the upper half of Hash.
func (id TraceID) Fingerprint() Fingerprint { return Fingerprint(id.Hash() >> 32) }

// HostKey is the hash of a host name or of an IP address, so a service writes breadcrumbs without a registry.
// The coordinator resolves an address key to the host that owns the address. Zero means unknown.
type HostKey uint64

// HashHostName returns the key that identifies the host with this name. Its lowest bit is set.
func HashHostName(name string) HostKey { return HostKey(xxhash.Sum64String(name) | 1) }

// HashHostAddress returns the key of an IP address. Its lowest bit is clear.
func HashHostAddress(address netip.Addr) HostKey {
	bytes := address.As16()
	return HostKey(xxhash.Sum64(bytes[:])&^1 | 2)
}

// IsAddress reports whether the key came from HashHostAddress.
func (key HostKey) IsAddress() bool { return key != 0 && key&1 == 0 }
