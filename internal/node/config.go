package node

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"regexp"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/node/resources"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/storage/blob"
)

// Config configures a Node. Name, Rack, ListenAddress and DataDirectory are required.
type Config struct {
	Name string
	Rack string
	// Zone is the availability zone of Rack. It is empty in a region without zones.
	Zone string
	// ListenAddress is the HOST:PORT for peers and clients.
	ListenAddress string
	// AdvertiseAddress is the address that others dial. It defaults to the bound address.
	AdvertiseAddress string
	// HTTPListenAddress serves health checks, metrics and the console. Empty disables them.
	HTTPListenAddress string
	DataDirectory     string
	// JoinAddresses are nodes of the region to join.
	JoinAddresses []string
	// RegionID, if set, keeps the node out of every other region.
	RegionID string
	// ControlOnly keeps replicas of data cells off the node.
	ControlOnly bool
	// OwnsProcess makes the node tune the garbage collector for HeapBytes, and record a crash
	// of the process in DataDirectory, bypassing FS.
	OwnsProcess bool
	// CacheSizeBytes is resources.MemoryBudget.CacheBytes. Zero selects a small cache.
	CacheSizeBytes int64
	// HeapBytes is resources.MemoryBudget.HeapBytes. Zero leaves the request budget at its maximum.
	HeapBytes int64
	// DiskReserveBytes is the free space below which writes that add data are
	// refused. Zero selects a share of the disk's size.
	DiskReserveBytes int64
	// SnapshotBytesPerSecond limits snapshot transfers in each direction. Zero
	// selects the default.
	SnapshotBytesPerSecond int64
	// ScrubBytesPerSecond limits the reads of all scrubs. Zero selects the default.
	ScrubBytesPerSecond int64
	// ScrubInterval is the time between two comparisons of a cell's replicas.
	// Zero selects the default.
	ScrubInterval time.Duration
	// BuildVersion is shown by the status command.
	BuildVersion string

	// Credentials is nil for plaintext.
	Credentials *security.Credentials
	// AuditOutput receives the audit log. It defaults to a file in DataDirectory.
	AuditOutput io.Writer
	// Logger defaults to slog.Default().
	Logger *slog.Logger

	// Load is nil for a node that has no machine of its own, as in a simulation.
	Load *resources.LoadMonitor

	// FS, Network and WallClock default to those of the operating system.
	FS        vfs.FS
	Network   transport.Network
	WallClock func() time.Time
	// BeforeTick, unless it is nil, lets a simulation hold the replicas' timeouts, as a paused process does.
	BeforeTick func()
	// InterceptCall, unless it is nil, lets a simulation hold the node's unary gRPC calls.
	InterceptCall grpc.UnaryClientInterceptor
	// WrapBackupStore, unless it is nil, lets a simulation delay and fail the calls to the backup store.
	WrapBackupStore func(blob.Store) blob.Store
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Validate reports every invalid setting.
func (c Config) Validate() error {
	errs := []error{
		validateName("node name", c.Name),
		validateName("rack", c.Rack),
		validateDialAddress("advertised address", cmp.Or(c.AdvertiseAddress, c.ListenAddress)),
	}
	if c.Zone != "" {
		errs = append(errs, validateName("zone", c.Zone))
	}
	for _, address := range c.JoinAddresses {
		errs = append(errs, validateDialAddress("join address", address))
	}
	if c.DataDirectory == "" {
		errs = append(errs, errors.New("data directory is empty, expected a path"))
	}
	if c.ScrubInterval != 0 && c.ScrubInterval < time.Second {
		errs = append(errs, fmt.Errorf("scrub interval is %s, expected at least 1s", c.ScrubInterval))
	}
	errs = append(errs,
		validateRate("snapshot", c.SnapshotBytesPerSecond),
		validateRate("scrub", c.ScrubBytesPerSecond),
	)
	return errors.Join(errs...)
}

// validateRate rejects a rate without its unit, at which no copy would end.
func validateRate(setting string, bytesPerSecond int64) error {
	if bytesPerSecond != 0 && bytesPerSecond < 1<<10 {
		return fmt.Errorf("%s rate is %d bytes per second, expected at least 1KiB", setting, bytesPerSecond)
	}
	return nil
}

func validateName(setting, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf(
			"%s is %q, expected 1 to 63 letters, digits, dots, underscores or hyphens, starting with a letter or digit",
			setting,
			name,
		)
	}
	return nil
}

func validateDialAddress(setting, address string) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%s is %q, expected a HOST:PORT that other nodes can dial", setting, address)
	}
	return nil
}

func (c Config) withDefaults() Config {
	c.Logger = cmp.Or(c.Logger, slog.Default()).With("node", c.Name)
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.Network == nil {
		c.Network = transport.TCP{Logger: c.Logger}
	}
	if c.WallClock == nil {
		c.WallClock = time.Now
	}
	return c
}
