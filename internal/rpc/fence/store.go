// Package fence records the latest incarnation of each recovered cell on every node.
// The incarnation of the control cell is its control epoch.
//
// A recovery starts an incarnation only after most nodes have stored it as the
// cell's fence. Every later recovery hears from one of those nodes, so no two share
// an incarnation. A node runs no replica whose incarnation is below its fence.
// A call from or to an incarnation fails if the node at either end has a higher fence.
//
// Fences only rise, and spread with gossip. Serving, elections and restarts need no
// quorum of them. They are not part of the routing map, which is only a hint, and
// which cannot change while the control cell is down.
//
// A fence also has the claims of its incarnation: the spans that it can serve or dispute
// without the routing map naming its cell. While it is down, only disputes of those wait for it.
package fence

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/semaphore"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
)

// Config configures a Store. The zero Config keeps the fences in memory only.
type Config struct {
	File mapstore.File
	// Logger is required with File.
	Logger *slog.Logger
	// OnRaise, if not nil, is called after a fence has changed. It must not block.
	OnRaise func()
}

// Store holds the fences that one node knows. It is safe for concurrent use.
type Store struct {
	config  Config
	current atomic.Pointer[table]
	// writeSlot serializes the writes of the file, and saved is its content.
	writeSlot *semaphore.Weighted
	saved     atomic.Pointer[table]
}

// table is one immutable version of a Store's content.
type table struct {
	byCell map[uint32]*peerpb.Fence
	digest uint64
}

// Open returns a Store with the persisted fences. An unreadable file leaves it empty,
// like that of a new node: witnesses supply the fences before any replica runs.
func Open(config Config) *Store {
	s := &Store{config: config, writeSlot: semaphore.NewWeighted(1)}
	stored := &peerpb.FenceTable{}
	if config.File != nil {
		content, err := config.File.ReadContent()
		if err == nil {
			err = stored.UnmarshalVT(content)
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			config.Logger.Warn("ignoring unreadable fences", "error", err)
		}
	}
	s.current.Store((&table{}).withFences(stored.Fences))
	s.saved.Store(s.current.Load())
	return s
}

// GetIncarnation returns the fence of cell, or 0 if it has none.
func (s *Store) GetIncarnation(cell routing.CellID) uint64 { return s.GetFence(cell).GetIncarnation() }

// GetFence returns nil if cell has none. The caller must not modify the result.
func (s *Store) GetFence(cell routing.CellID) *peerpb.Fence {
	return s.current.Load().byCell[uint32(cell)]
}

// GetDigest returns a hash of the cells, incarnations and claims, which is 0 without fences.
func (s *Store) GetDigest() uint64 { return s.current.Load().digest }

// Merge adopts each of fences that is above the known one, and returns all fences.
// They take effect even if the file cannot be written, which the next call then repeats.
func (s *Store) Merge(ctx context.Context, fences ...*peerpb.Fence) *peerpb.ExchangeFencesResponse {
	for {
		previous := s.current.Load()
		next := previous.withFences(fences)
		if !s.current.CompareAndSwap(previous, next) {
			continue
		}
		if next != previous && s.config.OnRaise != nil {
			s.config.OnRaise()
		}
		err := s.writeFile(ctx)
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Error("failed to persist fences", "error", err)
		}
		return &peerpb.ExchangeFencesResponse{Fences: next.listFences(), IsDurable: err == nil}
	}
}

func (s *Store) writeFile(ctx context.Context) error {
	if s.config.File == nil || s.saved.Load() == s.current.Load() {
		return nil
	}
	if err := s.writeSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.writeSlot.Release(1)
	current := s.current.Load()
	content, err := (&peerpb.FenceTable{Fences: current.listFences()}).MarshalVT()
	if err == nil && s.saved.Load() != current {
		err = s.config.File.WriteContent(content)
	}
	if err == nil {
		s.saved.Store(current)
	}
	return err
}

// mergeFence returns the later of two fences of a cell. Of equal incarnations, the first nonce stays. known may be nil.
func mergeFence(known, received *peerpb.Fence) *peerpb.Fence {
	merged := known.CloneVT()
	switch {
	case received.Incarnation > known.GetIncarnation():
		merged = received.CloneVT()
	case known == nil:
		return nil
	case received.Incarnation == known.Incarnation:
		merged.Claims = mergeClaims(known.Claims, received.Claims)
		merged.LastUsedIncarnation = cmp.Or(merged.LastUsedIncarnation, received.CloneVT().LastUsedIncarnation)
		if getProposalTime(received) < getProposalTime(known) {
			merged.Proposals = received.CloneVT().Proposals // Either of two concurrent recoveries can have succeeded.
		}
	}
	return merged
}

// getProposalTime returns 0 if it is unknown.
func getProposalTime(fence *peerpb.Fence) int64 {
	if len(fence.Proposals) == 0 {
		return 0
	}
	return fence.Proposals[len(fence.Proposals)-1].Time
}

// withFences returns t itself if no fence changes.
func (t *table) withFences(fences []*peerpb.Fence) *table {
	next := t
	for _, fence := range fences {
		known := next.byCell[fence.CellId]
		if fence = mergeFence(known, fence); fence.EqualVT(known) {
			continue
		}
		if next == t {
			next = &table{byCell: maps.Collect(maps.All(t.byCell))}
		}
		next.byCell[fence.CellId] = fence
	}
	if next != t {
		for _, fence := range next.byCell {
			next.digest ^= hashFence(fence)
		}
	}
	return next
}

// hashFence omits the nonce, LastUsedIncarnation and Proposals, on which nodes need not agree.
func hashFence(fence *peerpb.Fence) uint64 {
	hashed := &peerpb.Fence{CellId: fence.CellId, Incarnation: fence.Incarnation, Claims: fence.Claims}
	encoded, _ := hashed.MarshalVT() // It fails for no message of this type.
	return xxhash.Sum64(encoded)
}

func (t *table) listFences() (fences []*peerpb.Fence) {
	for _, id := range slices.Sorted(maps.Keys(t.byCell)) {
		fences = append(fences, t.byCell[id])
	}
	return fences
}
