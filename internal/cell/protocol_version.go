package cell

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

const raiseRetryInterval = 100 * time.Millisecond

// protocolKey holds the protocol version to which the state has been migrated. It is absent before version 4.
var protocolKey = append([]byte{stateKeyspace}, "protocol"...)

// SupportsProtocol reports whether every present and future member of the cell
// understands version. It does not block, and once true it stays true.
func (c *Cell) SupportsProtocol(version uint32) bool { return c.getProtocolVersion() >= version }

func (c *Cell) getProtocolVersion() uint32 {
	if running := c.replica.Load(); running != nil {
		return running.Descriptor().GetProtocolVersion()
	}
	return 0
}

// SupportsProtocol calls Cell.SupportsProtocol.
func (l *Leader) SupportsProtocol(version uint32) bool { return l.cell.SupportsProtocol(version) }

// migrations convert a state to a protocol version, in ascending order. They run in the first proposal without
// tables after the descriptor has the version, which is at the latest the next tick. A new cell runs all of them.
var migrations = [...]struct {
	protocol uint32
	migrate  func(*entry, kv.Transaction) error
}{
	{peerpb.ProtocolV4, func(e *entry, transaction kv.Transaction) error {
		if restored := e.state.RestoreResumeTimes(e.time); restored != e.state {
			return e.setState(transaction, restored)
		}
		return nil
	}},
}

// migrateState runs the migrations up to version that the state has not had.
func (e *entry) migrateState(transaction kv.Transaction, version uint32) error {
	if version <= e.storedProtocolVersion {
		return nil
	}
	for _, migration := range migrations {
		if migration.protocol > e.storedProtocolVersion && migration.protocol <= version {
			if err := migration.migrate(e, transaction); err != nil {
				return err
			}
		}
	}
	e.storedProtocolVersion = version
	transaction.Set(protocolKey, binary.BigEndian.AppendUint32(nil, version))
	return nil
}

// raiseToMinProtocol returns once the descriptor has peerpb.MinCellProtocol, or the term has ended. It waits for
// no member, because a node below that version receives no entry.
func (l *Leader) raiseToMinProtocol() error {
	getVersion := func(string) uint32 { return peerpb.MinCellProtocol }
	for l.getReplica().RaiseProtocol(l.term, getVersion) != nil {
		if !concurrent.Sleep(l.term, raiseRetryInterval) {
			return l.term.Err()
		}
	}
	return nil
}

func readProtocolVersion(reader valueReader) (uint32, error) {
	value, found, err := reader.Get(protocolKey)
	if !found || err != nil {
		return 0, err
	}
	if len(value) != 4 {
		return 0, fmt.Errorf("the protocol record has %d bytes, expected 4", len(value))
	}
	return binary.BigEndian.Uint32(value), nil
}
