package dataplane

import (
	"errors"
	"fmt"
	"sync"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

var (
	// ErrFreed is wrapped by the error for a location whose address is free, or has a later generation.
	ErrFreed = errors.New("is freed")
	// ErrOtherOwner is wrapped by the error for a location whose label has another Owner.
	ErrOtherOwner = errors.New("has another owner")
)

// Owner is the only key that may read or free a location.
type Owner struct{ Account, Bucket, Key string }

// Label stays with the bytes of a location.
type Label struct {
	Owner
	BucketID       string
	CommitDeadline int64
	HistoryID      uint64
}

// Store is a data plane that keeps the contract of docs/using/front-end.md, and reuses the address that was
// freed last. It stores labels and no bytes. The zero value is empty, and safe for concurrent use.
type Store struct {
	mutex         sync.Mutex
	extents       []extent
	freeAddresses []int
	freedCount    int
}

// extent is what one address holds.
type extent struct {
	// generation counts the writes to the address.
	generation int
	// label is nil while the address is free.
	label *Label
}

const locationFormat = "%d.%d"

// Write returns a new location, which consists of an address and its generation.
func (s *Store) Write(label Label) (location []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	address := len(s.extents)
	if last := len(s.freeAddresses) - 1; last >= 0 {
		address, s.freeAddresses = s.freeAddresses[last], s.freeAddresses[:last]
	} else {
		s.extents = append(s.extents, extent{})
	}
	s.extents[address] = extent{s.extents[address].generation + 1, &label}
	return fmt.Appendf(nil, locationFormat, address, s.extents[address].generation)
}

// Read fails unless location has the bytes that reader has written.
func (s *Store) Read(location []byte, reader Owner) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.findAddressLocked(location, reader)
	return err
}

// Free changes nothing and fails if a Read by releaser would.
func (s *Store) Free(location []byte, releaser Owner) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	address, err := s.findAddressLocked(location, releaser)
	if err == nil {
		s.extents[address].label, s.freeAddresses = nil, append(s.freeAddresses, address)
		s.freedCount++
	}
	return err
}

// FreeRecord calls Free for the owner that record names.
func (s *Store) FreeRecord(record *cellindexv1.GarbageRecord) error {
	return s.Free(record.Location, Owner{record.Account, record.Bucket, record.Key})
}

func (s *Store) findAddressLocked(location []byte, actual Owner) (address int, _ error) {
	var generation int
	_, err := fmt.Sscanf(string(location), locationFormat, &address, &generation)
	if err != nil || address < 0 || address >= len(s.extents) {
		return 0, fmt.Errorf("location %q was never written", location)
	}
	switch stored := s.extents[address]; {
	case stored.label == nil || stored.generation != generation:
		return 0, fmt.Errorf("location %s %w", location, ErrFreed)
	case stored.label.Owner != actual:
		return 0, fmt.Errorf("location %s %w: %v, expected %v", location, ErrOtherOwner, stored.label.Owner, actual)
	default:
		return address, nil
	}
}

// listLabels returns the labels of bucket by location.
func (s *Store) listLabels(bucket string) map[string]Label {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	labels := map[string]Label{}
	for address, stored := range s.extents {
		if stored.label != nil && stored.label.Bucket == bucket {
			labels[fmt.Sprintf(locationFormat, address, stored.generation)] = *stored.label
		}
	}
	return labels
}

func (s *Store) countFreedLocations() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.freedCount
}
