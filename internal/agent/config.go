package agent

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"unicode/utf8"

	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/agent/forward"
	"github.com/dalmora-pay/retrace/internal/agent/redaction"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

const (
	maxHostNameBytes    = 253
	maxHostAddressCount = 64
)

// Config holds the settings of docs/agent.md. RegisterFlags sets the defaults.
type Config struct {
	Host            string
	HostAddresses   []string
	Coordinators    []string
	DirectSessions  bool
	DirectRate      int64
	HTTPAddress     string
	GRPCAddress     string
	InsecureHTTP    bool
	InsecureGRPC    bool
	SocketPath      string
	BufferBytes     int64
	BufferDirectory string
	Compression     buffer.Compression
	DataDirectory   string
	SpillBytes      int64
	RulesPath       string
	Transport       transport.Config
	Redaction       redaction.Config
	Forward         forward.Config
	Takeover        bool

	// Version is the release that the agent reports.
	Version string
	// OnReady, if not nil, is called when the agent serves, before a predecessor exits.
	OnReady func()
}

// RegisterFlags binds the fields to flags.
func (config *Config) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&config.Host, "host", "", "name of this host, unique in the fleet (default: the system's host name)")
	flags.StringSliceVar(&config.HostAddresses, "host-addresses", nil,
		"IP addresses at which other hosts call this host's services (default: the global unicast addresses of its interfaces)")
	flags.StringSliceVar(&config.Coordinators, "coordinators", []string{"127.0.0.1:7481"},
		"cluster addresses of some coordinators; the agent learns the others")
	flags.BoolVar(&config.DirectSessions, "direct-sessions", false, "connect to every coordinator, which saves network bytes and costs packets")
	bytesize.RegisterFlag(flags, &config.DirectRate, "direct-sessions-rate", 0,
		"span data per second and coordinator from which the agent connects to every coordinator; 0 for never")
	flags.StringVar(&config.HTTPAddress, "http-address", "127.0.0.1:4318", "listen address for OTLP/HTTP, triggers and metrics")
	flags.StringVar(&config.GRPCAddress, "grpc-address", "127.0.0.1:4317", "listen address for OTLP/gRPC")
	flags.BoolVar(&config.InsecureHTTP, "insecure-http", false, "allow a non-loopback --http-address without a bearer token")
	flags.BoolVar(&config.InsecureGRPC, "insecure-grpc", false, "allow a non-loopback --grpc-address without a bearer token")
	flags.StringVar(&config.SocketPath, "socket", "",
		"Unix socket for the Go library (default: "+shmqueue.DefaultSocketPath+" if writable, otherwise agent.sock in --data-dir)")
	bytesize.RegisterFlag(flags, &config.BufferBytes, "buffer-size", bytesize.GB, "memory for spans, summaries, pins and producer queues together")
	flags.StringVar(&config.BufferDirectory, "buffer-dir", "",
		"directory on tmpfs for the buffer (default: under /dev/shm, or else the temporary directory)")
	flags.Var(&config.Compression, "ring-compression", "when blocks of the ring are compressed")
	flags.StringVar(&config.DataDirectory, "data-dir", "retrace-agent-data", "directory on disk for pins that exceed the buffer")
	bytesize.RegisterFlag(flags, &config.SpillBytes, "spill-size", 4*bytesize.GB, "limit of the pins in --data-dir")
	flags.StringVar(&config.RulesPath, "rules", "", "YAML file of trigger rules, read again on SIGHUP")
	flags.BoolVar(&config.Takeover, "takeover", false,
		"take the listeners and the buffer from the running agent with the same --buffer-dir, which then exits; with none, start normally")
	config.Transport.RegisterFlags(flags)
	config.Redaction.RegisterFlags(flags)
	config.Forward.RegisterFlags(flags)
}

// complete fills in the defaults that depend on the machine, and validates the fields that no component does.
func (config *Config) complete() (err error) {
	if config.Host == "" {
		if config.Host, err = os.Hostname(); err != nil {
			return fmt.Errorf("get the default of --host: %w", err)
		}
	}
	if len(config.Host) > maxHostNameBytes || !utf8.ValidString(config.Host) {
		return fmt.Errorf("--host=%q is not UTF-8 of at most %d bytes", config.Host, maxHostNameBytes)
	}
	if len(config.Coordinators) == 0 {
		return errors.New("--coordinators is empty")
	}
	for _, address := range config.Coordinators {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("--coordinators expects HOST:PORT: %w", err)
		}
	}
	if config.SocketPath == "" {
		config.SocketPath = shmqueue.DefaultSocketPath
		if directory := filepath.Dir(config.SocketPath); os.MkdirAll(directory, 0o755) != nil || unix.Access(directory, unix.W_OK) != nil {
			config.SocketPath = filepath.Join(config.DataDirectory, "agent.sock")
		}
	}
	if config.BufferDirectory == "" {
		if config.BufferDirectory, err = filesystem.CreateTmpfsDirectory(url.PathEscape(config.Host), 0); err != nil {
			return err
		}
	}
	for _, directory := range []string{config.BufferDirectory, config.getQueueDirectory()} {
		if err := filesystem.CreatePrivateDirectory(directory); err != nil {
			return fmt.Errorf("open --buffer-dir=%s: %w", config.BufferDirectory, err)
		}
	}
	return nil
}

func (config *Config) getQueueDirectory() string {
	return filepath.Join(config.BufferDirectory, "queues")
}

func (config *Config) getHostAddresses() ([]netip.Addr, error) {
	var addresses []netip.Addr
	for _, text := range config.HostAddresses {
		address, err := netip.ParseAddr(text)
		if err != nil {
			return nil, fmt.Errorf("parse --host-addresses: %w", err)
		}
		addresses = append(addresses, address)
	}
	if len(addresses) > maxHostAddressCount {
		return nil, fmt.Errorf("--host-addresses has %d addresses, expected at most %d", len(addresses), maxHostAddressCount)
	} else if len(addresses) > 0 {
		return addresses, nil
	}
	// Addresses only shorten the search for a host, so the agent runs without them where they cannot be listed.
	interfaceAddresses, _ := net.InterfaceAddrs()
	for _, interfaceAddress := range interfaceAddresses {
		if prefix, err := netip.ParsePrefix(interfaceAddress.String()); err == nil && prefix.Addr().IsGlobalUnicast() {
			addresses = append(addresses, prefix.Addr())
		}
	}
	return addresses[:min(len(addresses), maxHostAddressCount)], nil
}
