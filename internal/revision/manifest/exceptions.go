package manifest

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// MaxTime follows every shard time, and -MaxTime precedes every one.
	MaxTime = 5 * model.UnlimitedAge
	// RoleCount is the count of bits in model.HostRoles.
	RoleCount = 4
)

// ServiceKey is the hash of a service name. A collision only adds candidates.
type ServiceKey uint32

// HashService returns the key of a service. Stored data depends on this function.
func HashService(name []byte) ServiceKey { return ServiceKey(xxhash.Sum64(name)) }

// Exception is an interval for which a host cannot prove that it has reported every span of triggered traces.
type Exception struct {
	Host     string
	Reason   model.Reason
	Roles    model.HostRoles
	Services []ServiceKey
	From, To time.Duration
	// AcknowledgedAt is the time up to which a silent host has acknowledged the feed. It is MaxTime for other reasons.
	AcknowledgedAt time.Duration
}

// Exceptions is the indexed list of a fleet's exceptions at one moment, which all traces that finish then share. A host
// with no exception is verified. The nil value is empty.
type Exceptions struct {
	list           []Exception
	byRole         [RoleCount][]*Exception
	byService      map[ServiceKey][]*Exception
	encoded        []byte
	hasUnreachable bool
}

// NewExceptions keeps list, which must not change.
func NewExceptions(list []Exception) *Exceptions {
	if len(list) == 0 {
		return nil
	}
	e := &Exceptions{list: list, byService: map[ServiceKey][]*Exception{}}
	for index := range list {
		e.hasUnreachable = e.hasUnreachable || list[index].Reason == model.ReasonUnreachable
		for bit := range RoleCount {
			if list[index].Roles&(1<<bit) != 0 {
				e.byRole[bit] = append(e.byRole[bit], &list[index])
			}
		}
		for _, service := range list[index].Services {
			e.byService[service] = append(e.byService[service], &list[index])
		}
	}
	return e
}

// GetList returns the exceptions, which the caller must not modify.
func (e *Exceptions) GetList() []Exception {
	if e == nil {
		return nil
	}
	return e.list
}

// HasUnreachableHost reports whether some exception would end with the return of its host.
func (e *Exceptions) HasUnreachableHost() bool { return e != nil && e.hasUnreachable }

// findCandidate reports whether isMatch holds for an exception of a host with one of roles or services.
func (e *Exceptions) findCandidate(roles model.HostRoles, services []ServiceKey, isMatch func(*Exception) bool) bool {
	if e == nil {
		return false
	}
	for bit := range RoleCount {
		if roles&(1<<bit) != 0 && slices.ContainsFunc(e.byRole[bit], isMatch) {
			return true
		}
	}
	return slices.ContainsFunc(services, func(service ServiceKey) bool { return slices.ContainsFunc(e.byService[service], isMatch) })
}

// Encode returns the value of model.Revision.Shared. Each call returns the same slice.
func (e *Exceptions) Encode() []byte {
	if e == nil {
		return nil
	}
	if e.encoded == nil {
		dst := binary.AppendUvarint([]byte{formatVersion}, uint64(len(e.list)))
		for _, exception := range e.list {
			dst = codec.AppendBytes(codec.AppendBytes(dst, exception.Host), exception.Reason)
			dst = appendHashes(append(dst, byte(exception.Roles)), exception.Services)
			dst = appendTimes(dst, exception.From, exception.To, exception.AcknowledgedAt)
		}
		e.encoded = dst
	}
	return e.encoded
}

// DecodeExceptions parses the result of Encode.
func DecodeExceptions(data []byte) (*Exceptions, error) {
	if len(data) == 0 {
		return nil, nil
	}
	reader := codec.NewReader(data)
	if version := reader.ReadUint8(); version != formatVersion {
		return nil, fmt.Errorf("decode host exceptions: format version is %d, expected %d", version, formatVersion)
	}
	list := allocateList[Exception](&reader)
	for index := range list {
		exception := &list[index]
		exception.Host, exception.Reason = reader.ReadString(), model.Reason(reader.ReadString())
		exception.Roles, exception.Services = model.HostRoles(reader.ReadUint8()), readHashes[ServiceKey](&reader)
		readTimes(&reader, &exception.From, &exception.To, &exception.AcknowledgedAt)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode host exceptions of %d bytes: %w", len(data), err)
	}
	return NewExceptions(list), nil
}
