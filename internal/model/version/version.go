// Package version numbers the protocols and commands that a build understands (docs/formats/versions.md).
//
// A change that an older build cannot skip gets the next number, and raises Newest. Code sends or proposes it only
// once the cluster version has reached that number, which it does when every coordinator supports it.
package version

import "fmt"

const (
	// Oldest is the lowest version that this build runs beside. Stored data of earlier versions opens as this version.
	Oldest = 4
	// Newest is the highest version that this build supports.
	Newest = 4
)

// Build describes the binary of a node.
type Build struct {
	Release string `json:"release"` // As `retrace --version` prints it.
	Oldest  int    `json:"oldest_version"`
	Newest  int    `json:"newest_version"`
}

// NewBuild describes this binary.
func NewBuild(release string) Build { return Build{release, Oldest, Newest} }

// CheckSupported returns an error with the remedy unless the build can join a cluster of clusterVersion.
func (b Build) CheckSupported(clusterVersion int) error {
	remedy := "upgrade this binary"
	if clusterVersion < b.Oldest {
		remedy = "run the previous release on every coordinator first"
	} else if clusterVersion <= b.Newest {
		return nil
	}
	return fmt.Errorf("the cluster version is %d, but the binary supports %d to %d: %s", clusterVersion, b.Oldest, b.Newest, remedy)
}
