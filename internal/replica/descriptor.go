package replica

import (
	"errors"
	"fmt"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/replica/membership"
)

// descriptorKey is the only key in this package's keyspace.
const descriptorKey = "\x01descriptor"

// NewDescriptor returns the first descriptor of a cell. It copies members, and
// makes them voters with replica IDs from 1. The first is the preferred leader.
func NewDescriptor(cellID routing.CellID, members ...*peerpb.Member) *peerpb.CellDescriptor {
	descriptor := &peerpb.CellDescriptor{CellId: uint32(cellID), Incarnation: 1, Version: 1, NextReplicaId: 1}
	for _, member := range members {
		voter := membership.AllocateMember(descriptor, member, peerpb.Member_VOTER)
		descriptor.Members = append(descriptor.Members, voter)
	}
	return descriptor
}

// ReadDescriptor returns the descriptor in a store that is not empty.
func ReadDescriptor(reader kv.Reader) (*peerpb.CellDescriptor, error) {
	value, found, err := reader.Get([]byte(descriptorKey))
	if err != nil {
		return nil, fmt.Errorf("read cell descriptor: %w", err)
	}
	if !found {
		return nil, errors.New("read cell descriptor: the store has none")
	}
	descriptor := &peerpb.CellDescriptor{}
	if err := descriptor.UnmarshalVT(value); err != nil {
		return nil, fmt.Errorf("decode cell descriptor: %w", err)
	}
	return descriptor, nil
}

func writeDescriptor(writer kv.Writer, descriptor *peerpb.CellDescriptor) error {
	value, err := descriptor.MarshalVT()
	if err != nil {
		return fmt.Errorf("encode cell descriptor: %w", err)
	}
	writer.Set([]byte(descriptorKey), value)
	return nil
}
