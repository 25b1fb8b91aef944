package node

import (
	"io"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/security"
	"github.com/vokara/cellindex/internal/transport"
)

// Config configures a Node. Name, Rack, ListenAddress and DataDirectory are required.
type Config struct {
	Name string
	Rack string
	// ListenAddress is the HOST:PORT for peers and clients.
	ListenAddress string
	// AdvertiseAddress is the address that others dial. It defaults to the bound address.
	AdvertiseAddress string
	// HTTPListenAddress serves health checks, metrics and the console. Empty disables them.
	HTTPListenAddress string
	DataDirectory     string
	// JoinAddresses are nodes of the region to join.
	JoinAddresses []string
	// ControlOnly keeps replicas of data cells off the node.
	ControlOnly bool
	// CacheSizeBytes is the size of the block cache that all replicas share.
	// Zero selects a share of the machine's memory.
	CacheSizeBytes int64
	// DiskReserveBytes is the free space below which writes that add data are
	// refused. Zero selects a share of the disk's size.
	DiskReserveBytes int64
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

	// FS, Network and WallClock default to those of the operating system.
	FS        vfs.FS
	Network   transport.Network
	WallClock func() time.Time
}
