package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"
)

// Defaults of Config.
const (
	DefaultCallTimeout     = 5 * time.Second
	DefaultMaxCallsPerCell = 65536
)

// Network opens connections. Close must interrupt a connection's Read and Write.
type Network interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// Config configures a Client. Only Endpoints is required.
type Config struct {
	// Endpoints are the HOST:PORT addresses of any nodes. One must be reachable, unless MapCacheFile
	// holds a map. If they belong to several regions, New takes that of the majority, or fails.
	Endpoints []string
	// RegionID, if set, makes the client refuse the nodes and the cached map of any other region.
	RegionID string
	// MapCacheFile, if set, persists the routing map across restarts. New replaces
	// it if Endpoints belong to another region.
	MapCacheFile string

	// TLS holds the client certificate and the region's authority. If it and
	// GetTLS are nil, connections are plaintext.
	TLS *tls.Config
	// GetTLS replaces TLS for a process that rotates authorities. It is called
	// for each new connection.
	GetTLS func() *tls.Config

	// CallTimeout limits a call that has no timeout or context deadline of its own.
	CallTimeout time.Duration
	// MaxCallsPerCell limits the incomplete calls to one cell. An account with
	// queued calls may fill seven eighths of it. Further calls fail at once.
	MaxCallsPerCell int
	// MaxCalls, if set, is the number of calls that a server can wait for, such as its limit of connections.
	// A cell is then also limited to as many calls as remain free, so that lost cells leave a part to the others.
	MaxCalls int

	// Zone, if set, is the availability zone of this process, as in a node's --zone. Object reads, listings and
	// proxies then prefer its nodes. That saves a round trip and the reply's bytes between zones, and
	// costs what FollowerReads does. See journal/client-zone.md.
	Zone string

	// FollowerReads spreads object reads and listings over all replicas at all times. By default
	// that happens only while the leader reports that it is hot, because it fills every replica's
	// cache with the same data. Set it for bursts that are shorter than the 250 ms which that
	// report takes. See journal/quorum-reads.md.
	FollowerReads bool

	// ObserveCall, if set, receives the result of every call. It must not block or use the
	// Client. Package clientmetrics implements it for Prometheus.
	ObserveCall func(CallResult)

	// Network defaults to TCP. Tests replace it to inject faults.
	Network Network
	// Logger receives problems with MapCacheFile and Zone. It defaults to slog.Default().
	Logger *slog.Logger
}

// Validate returns the error with which New would reject c.
func (c Config) Validate() error {
	if len(c.Endpoints) == 0 && c.MapCacheFile == "" {
		return errors.New("client configuration has neither Endpoints nor MapCacheFile")
	}
	if len(c.Zone) > maxZoneSize {
		return fmt.Errorf("client configuration has a Zone of %d bytes, expected at most %d", len(c.Zone), maxZoneSize)
	}
	if c.CallTimeout < 0 || c.MaxCallsPerCell < 0 || c.MaxCalls < 0 {
		return fmt.Errorf(
			"client configuration has CallTimeout %v, MaxCallsPerCell %d and MaxCalls %d, expected no negative value",
			c.CallTimeout, c.MaxCallsPerCell, c.MaxCalls)
	}
	return nil
}

func (c Config) withDefaults() Config {
	c.CallTimeout = cmp.Or(c.CallTimeout, DefaultCallTimeout)
	c.MaxCallsPerCell = cmp.Or(c.MaxCallsPerCell, DefaultMaxCallsPerCell)
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if c.GetTLS == nil {
		c.GetTLS = func() *tls.Config { return c.TLS }
	}
	return c
}
