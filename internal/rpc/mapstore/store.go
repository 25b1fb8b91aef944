// Package mapstore holds the newest valid routing map of a node or client,
// persists it, serves it and refreshes it from other nodes. RegionSearch finds the first map.
//
// A stored map never expires and its version never decreases. A Store is safe
// for concurrent use, and Current does not wait for an update.
package mapstore

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// ErrOtherRegion reports a map of another region than the Store's.
var ErrOtherRegion = errors.New("routing map belongs to another region")

// maxDeltaCount is the number of versions by which a caller may lag and still
// receive deltas instead of the full map.
const maxDeltaCount = 256

// Config configures a Store.
type Config struct {
	// File persists the map. If it is nil, the map is kept in memory only.
	File File
	// NodeName and ForeignNodesFile are set on a node.
	NodeName         string
	ForeignNodesFile File
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Store holds the current routing map.
type Store struct {
	cellindexv1.UnimplementedRoutingServiceServer

	config  Config
	current atomic.Pointer[state]
	// foreignNodes points to an immutable map.
	foreignNodes atomic.Pointer[foreignRegionIDs]
	// updateMutex serializes changes of current. It is not held during I/O.
	updateMutex sync.Mutex
	// saveSlot serializes file writes. Waiting for a mutex behind a stalled
	// disk would stop the clock of testing/synctest.
	saveSlot chan struct{}
}

// state is one immutable version of a Store's content.
type state struct {
	routingMap *routing.Map
	// deltas is a chain, oldest first, that ends at routingMap.
	deltas []*cellindexv1.RoutingMapDelta
	// encodeMap returns routingMap.Proto(), computed once for all callers.
	encodeMap func() *cellindexv1.RoutingMap
	replaced  chan struct{}
	// isUnsaved is true until the file holds routingMap.
	isUnsaved atomic.Bool
}

func newState(routingMap *routing.Map, deltas []*cellindexv1.RoutingMapDelta) *state {
	return &state{
		routingMap: routingMap, deltas: deltas,
		encodeMap: sync.OnceValue(routingMap.Proto), replaced: make(chan struct{}),
	}
}

// Open returns a Store with the persisted map. The map is a hint that any node
// can supply again, so an unreadable file is logged and leaves the Store empty.
func Open(config Config) *Store {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	store := &Store{config: config, saveSlot: make(chan struct{}, 1)}
	routingMap, err := store.readFile()
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		config.Logger.Warn("ignoring unreadable routing map", "error", err)
	}
	store.current.Store(newState(routingMap, nil))
	store.loadForeignNodes()
	return store
}

// Current returns the newest map, or nil if the Store has none.
func (s *Store) Current() *routing.Map { return s.current.Load().routingMap }

// CurrentProto returns the encoding of Current, which must not be nil. The caller must not modify it.
func (s *Store) CurrentProto() *cellindexv1.RoutingMap { return s.current.Load().encodeMap() }

// IsSaved is false while Current is only in memory. An Apply of no change repeats a failed write.
func (s *Store) IsSaved() bool { return !s.current.Load().isUnsaved.Load() }

// Watch returns Current and a channel that is closed when a newer map replaces it.
func (s *Store) Watch() (*routing.Map, <-chan struct{}) {
	current := s.current.Load()
	return current.routingMap, current.replaced
}

// Set adopts next if it is newer than the current map, or the same version with zones or boundaries
// that the current one lacks. A failure to persist it is logged, so that a full disk does not
// stop routing. A stalled disk delays the return, but not the adoption.
func (s *Store) Set(next *routing.Map) error {
	isAdopted, err := s.adoptMap(next)
	if isAdopted {
		s.saveNewMap()
	}
	return err
}

func (s *Store) adoptMap(next *routing.Map) (isAdopted bool, _ error) {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	var deltas []*cellindexv1.RoutingMapDelta
	if current := s.Current(); current != nil {
		if next.RegionID() != current.RegionID() || next.Hasher() != current.Hasher() {
			return false, fmt.Errorf("%w: region is %q, expected %q",
				ErrOtherRegion, next.RegionID(), current.RegionID())
		}
		switch order := next.Version().Compare(current.Version()); {
		case order > 0:
			deltas = append(deltas, next.DeltaFrom(current))
		case order < 0 || !addsDetail(next, current):
			return false, nil
		}
	}
	s.publishLocked(next, deltas)
	return true, nil
}

// addsDetail reports whether next can have zones or boundaries that current, which has the same version, lacks.
func addsDetail(next, current *routing.Map) bool {
	hiddenID := current.GetVisibilityID()
	return (next.HasZones() && !current.HasZones()) || (hiddenID != 0 && hiddenID != next.GetVisibilityID())
}

// Apply validates update and adopts it as Set does.
func (s *Store) Apply(update *cellindexv1.RoutingMapUpdate) error {
	if update.GetFull() == nil {
		return s.applyDeltas(update.GetDeltas())
	}
	next, err := routing.ParseMap(update.Full)
	if err != nil {
		return err
	}
	return s.Set(next)
}

func (s *Store) applyDeltas(deltas []*cellindexv1.RoutingMapDelta) error {
	isAdopted, err := s.adoptDeltas(deltas)
	if isAdopted {
		s.saveNewMap()
	} else if err == nil && !s.IsSaved() {
		_ = s.saveCurrentMap() // saveNewMap has logged the first failure.
	}
	return err
}

func (s *Store) adoptDeltas(deltas []*cellindexv1.RoutingMapDelta) (isAdopted bool, err error) {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	next := s.Current()
	var applied []*cellindexv1.RoutingMapDelta
	for _, delta := range deltas {
		if next == nil {
			return false, errors.New("received a routing map delta without holding a map")
		}
		if routing.ParseVersion(delta.GetVersion()).Compare(next.Version()) <= 0 {
			continue
		}
		if next, err = next.ApplyDelta(delta); err != nil {
			return false, err
		}
		applied = append(applied, delta)
	}
	if len(applied) > 0 {
		s.publishLocked(next, applied)
	}
	return len(applied) > 0, nil
}

func (s *Store) publishLocked(next *routing.Map, newDeltas []*cellindexv1.RoutingMapDelta) {
	previous := s.current.Load()
	deltas := append(previous.deltas, newDeltas...)
	published := newState(next, deltas[max(0, len(deltas)-maxDeltaCount):])
	published.isUnsaved.Store(true)
	s.current.Store(published)
	close(previous.replaced)
}

func (s *Store) saveNewMap() {
	if err := s.saveCurrentMap(); err != nil {
		s.config.Logger.Error("failed to persist routing map", "version", s.Current().Version(), "error", err)
	}
}

func (s *Store) saveCurrentMap() error {
	s.saveSlot <- struct{}{}
	defer func() { <-s.saveSlot }()
	current := s.current.Load()
	if !current.isUnsaved.Load() {
		return nil
	}
	err := s.writeFile(current.routingMap)
	current.isUnsaved.Store(err != nil)
	return err
}

func (s *Store) readFile() (*routing.Map, error) {
	if s.config.File == nil {
		return nil, os.ErrNotExist
	}
	content, err := s.config.File.ReadContent()
	if err != nil {
		return nil, err
	}
	message := &cellindexv1.RoutingMap{}
	if err := message.UnmarshalVT(content); err != nil {
		return nil, err
	}
	return routing.ParseMap(message)
}

func (s *Store) writeFile(routingMap *routing.Map) error {
	if s.config.File == nil {
		return nil
	}
	return WriteMap(s.config.File, routingMap)
}

// WriteMap stores routingMap in file, in the encoding that Open reads.
func WriteMap(file File, routingMap *routing.Map) error {
	content, err := routingMap.Proto().MarshalVT()
	if err != nil {
		return err
	}
	return file.WriteContent(content)
}
