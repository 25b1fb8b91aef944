// Package shipping copies immutable files between nodes, outside the Raft log.
//
// A source shares a directory under a name, and a receiver fetches files from it. The
// receiver drives the copy, so its only state is the partial file, from which a
// later Fetch resumes. Each chunk carries the checksum of the file up to its end,
// which also verifies what an earlier attempt has stored.
//
// Copies leave room for calls: they have their own connections, share one bandwidth limit in
// each direction, are charged to the node's budget, and never queue more than writebackSize of a file at the disk.
package shipping

import (
	"hash/crc32"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// DefaultBytesPerSecond is a fifth of a 10 Gbit/s link. A receiver with a slow
	// disk lowers the rate by itself.
	DefaultBytesPerSecond = 256 << 20

	maxConcurrentFetchCount = 4
	maxConcurrentReadCount  = 4
	// chunkSize is no multiple of gRPC's write buffer of 32 KiB. gRPC yields before it flushes
	// a remainder below 1,000 bytes, which on a saturated node takes a pass of the run queue.
	chunkSize = 240 << 10
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the File.Checksum of content.
func ComputeChecksum(content []byte) uint32 { return crc32.Checksum(content, checksumTable) }

// File identifies an immutable file of a Share.
type File struct {
	// Name contains no directory.
	Name string
	Size int64
	// Checksum is 0 if unknown. The copy then equals what the source has read, which may be damaged.
	Checksum uint32
	// Class is charged for receiving the file.
	Class scheduling.WorkClass
	// ReceivedBytes, unless it is nil, grows by the size of each chunk that is written.
	ReceivedBytes *atomic.Uint64
}

// Config holds the dependencies of a Service.
type Config struct {
	FS     vfs.FS
	Dialer transport.Dialer
	// BytesPerSecond limits each direction. Zero selects DefaultBytesPerSecond.
	BytesPerSecond int64
	// Budget, unless it is nil, can lower that limit.
	Budget *scheduling.Budget
}

// Service is both ends of the copies of one node. It is safe for concurrent use.
type Service struct {
	peerpb.UnimplementedShippingServiceServer

	fs     vfs.FS
	pool   *transport.Pool
	shares concurrent.Map[string, *Share]

	incomingBandwidth, outgoingBandwidth *bandwidth
	fetchSlots, readSlots                *semaphore.Weighted
	// progressInterval is shorter in tests.
	progressInterval time.Duration
}

// NewService returns a Service that the caller must register with its gRPC server, and close.
func NewService(config Config) *Service {
	return &Service{
		fs:                config.FS,
		pool:              transport.NewPool(config.Dialer),
		incomingBandwidth: newBandwidth(config),
		outgoingBandwidth: newBandwidth(config),
		fetchSlots:        semaphore.NewWeighted(maxConcurrentFetchCount),
		progressInterval:  defaultProgressInterval,
		readSlots:         semaphore.NewWeighted(maxConcurrentReadCount),
	}
}

// Close fails the fetches in progress.
func (s *Service) Close() { s.pool.Close() }
