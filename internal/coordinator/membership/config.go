package membership

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/pflag"

	"github.com/dalmora-pay/retrace/internal/system/durable"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

const (
	defaultHostExpiry = time.Minute
	maxNameBytes      = 253
)

// Config identifies a coordinator and its peers. It is the same at every start, including the first.
type Config struct {
	Name          string
	Zone          string
	Release       string // Of the binary.
	StoreLocation string // Flags that a new coordinator must share with the others.
	// GetUsedStoreLocation is nil, or returns the StoreLocation of an earlier process, if the data directory records one.
	GetUsedStoreLocation func() string
	Peers                []string
	DataDirectory        string
	MarkDirectory        string // Empty selects a directory on tmpfs that is derived from DataDirectory.
	AdvertiseAddress     string
	HostExpiry           time.Duration // Zero selects one minute.
}

// RegisterFlags binds the fields to flags.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	hostName, _ := os.Hostname() // Without one, --name is required.
	flags.StringVar(&c.Name, "name", hostName, "unique and stable name of this coordinator")
	flags.StringVar(&c.Zone, "zone", "", "failure domain; the replicas of a shard are placed in distinct zones")
	flags.StringSliceVar(&c.Peers, "peers", nil, "cluster addresses of the coordinators to create the cluster from, or to find it through")
	flags.StringVar(&c.DataDirectory, "data-dir", "", "directory for Raft logs and stored traces (required)")
	flags.StringVar(&c.MarkDirectory, "mark-dir", "",
		"directory on tmpfs, outside --data-dir, for the marks that detect a rolled-back disk (default: under /dev/shm)")
	flags.StringVar(&c.AdvertiseAddress, "advertise-address", "",
		"stable host:port at which other nodes reach the cluster listener (default: its listen address)")
	flags.DurationVar(&c.HostExpiry, "host-expiry", defaultHostExpiry, "time after which a host whose agent is silent leaves the fleet, counted while the coordinators have a quorum")
}

// resolve fills in the defaults and validates the result.
func (c *Config) resolve() (err error) {
	if c.HostExpiry == 0 {
		c.HostExpiry = defaultHostExpiry
	}
	host, _, addressError := net.SplitHostPort(c.AdvertiseAddress)
	switch {
	case c.Name == "":
		return errors.New("--name is required")
	case len(c.Name) > maxNameBytes || len(c.Zone) > maxNameBytes:
		return fmt.Errorf("--name and --zone must have at most %d bytes", maxNameBytes)
	case c.DataDirectory == "":
		return errors.New("--data-dir is required")
	case c.HostExpiry < time.Second:
		return fmt.Errorf("--host-expiry is %s, expected at least 1s", c.HostExpiry)
	case addressError != nil || host == "" || net.ParseIP(host).IsUnspecified():
		return fmt.Errorf("--advertise-address is %q, expected a host:port that other nodes can dial", c.AdvertiseAddress)
	case c.MarkDirectory == "":
		c.MarkDirectory, err = createDefaultMarkDirectory(c.DataDirectory)
		return err
	}
	return checkSeparateDirectories(c.DataDirectory, c.MarkDirectory)
}

func checkSeparateDirectories(dataDirectory, markDirectory string) error {
	dataPath, dataError := filepath.Abs(dataDirectory)
	markPath, markError := filepath.Abs(markDirectory)
	if relative, err := filepath.Rel(dataPath, markPath); err == nil && filepath.IsLocal(relative) {
		return fmt.Errorf("--mark-dir %s is inside --data-dir, where it cannot detect a rollback", markDirectory)
	}
	return errors.Join(dataError, markError)
}

func createDefaultMarkDirectory(dataDirectory string) (string, error) {
	dataPath, err := filepath.Abs(dataDirectory)
	if err != nil {
		return "", err
	}
	return filesystem.CreateTmpfsDirectory(fmt.Sprintf("marks-%.8x", sha256.Sum256([]byte(dataPath))), 0)
}

// lockDataDirectory keeps two processes from writing the same logs. Closing the file releases the lock.
func lockDataDirectory(path string) (*os.File, error) {
	if err := durable.CreateDirectory(path); err != nil {
		return nil, fmt.Errorf("create --data-dir: %w", err)
	}
	directory, err := filesystem.TryLock(path)
	if err != nil {
		return nil, fmt.Errorf("lock --data-dir %s, which another coordinator may be using: %w", path, err)
	}
	return directory, nil
}
