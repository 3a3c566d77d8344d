// Package bytesize parses and prints byte counts with decimal (MB) and binary (MiB) units.
package bytesize

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"
)

// Size is a count of bytes. *Size implements pflag.Value.
type Size int64

// The units that Size.String prints.
const (
	KB  = 1000
	MB  = 1000 * KB
	GB  = 1000 * MB
	TB  = 1000 * GB
	KiB = 1 << 10
	MiB = 1 << 20
	GiB = 1 << 30
)

// RegisterFlag sets target to defaultValue and binds it to a flag that accepts units.
func RegisterFlag(flags *pflag.FlagSet, target *int64, name string, defaultValue int64, usage string) {
	*target = defaultValue
	flags.Var((*Size)(target), name, usage)
}

// Set parses text such as 4096, 64MB or 1.5GiB.
func (size *Size) Set(text string) error {
	count, err := humanize.ParseBytes(text)
	// The library ignores commas, so it would read a decimal comma in 1,5GB as 15GB.
	if err != nil || count > math.MaxInt64 || strings.Contains(text, ",") {
		return fmt.Errorf("%q is not a size, expected a value such as 4096, 64MB or 1GiB", text)
	}
	*size = Size(count)
	return nil
}

// String returns the exact value in the largest unit that divides it.
func (size Size) String() string {
	units := []struct {
		name string
		size Size
	}{{"TB", TB}, {"GiB", GiB}, {"GB", GB}, {"MiB", MiB}, {"MB", MB}, {"KiB", KiB}, {"KB", KB}}
	for _, unit := range units {
		if size != 0 && size%unit.size == 0 {
			return fmt.Sprintf("%d%s", size/unit.size, unit.name)
		}
	}
	return fmt.Sprintf("%d", size)
}

// Type returns the placeholder that help output shows.
func (*Size) Type() string { return "size" }
