package cell

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// The first byte of the cell's own storage keys. dedup.Keyspace lies between
// them. A move is keyed by the first routing key of its span, or by a hash of a start inside a bucket.
//
//	keyspace  suffix          value
//	head      none            head
//	state     "holds"         peerpb.PendingRestoreHolds
//	state     "limit"         peerpb.ReleaseLimit
//	state     "ownership"     peerpb.Ownership
//	state     "protocol"      protocol version, 4 bytes; see protocolKey
//	state     "recovery"      peerpb.RecoveryProof; present until Leader.finishRecovery
//	state     "settings"      peerpb.CellSettings
//	state     "writers"       peerpb.BackupWriters
//	journal   move, sequence  kv.Batch: one entry's writes to an outgoing span; see writeRecord
//	receipt   move            peerpb.MoveReceipt
const (
	headKeyspace    = 0x02
	stateKeyspace   = 0x03
	journalKeyspace = 0x05
	receiptKeyspace = 0x06
)

var (
	headKey          = []byte{headKeyspace}
	pendingHoldsKey  = append([]byte{stateKeyspace}, "holds"...)
	ownershipKey     = append([]byte{stateKeyspace}, "ownership"...)
	recoveryKey      = append([]byte{stateKeyspace}, "recovery"...)
	settingsKey      = append([]byte{stateKeyspace}, "settings"...)
	backupWritersKey = append([]byte{stateKeyspace}, "writers"...)
)

// initialTime keeps span times clear of 0, which means "no time" on the wire.
const initialTime = time.Minute

// InitialEffects returns the contents of a new cell that owns spans, which may be none.
func InitialEffects(id routing.CellID, garbageGracePeriod time.Duration, spans ...routing.Span) (kv.Batch, error) {
	var effects kv.Batch
	effects.Set(headKey, head{time: initialTime}.encode(nil))
	err := errors.Join(
		writeMessage(&effects, ownershipKey, ownership.NewState(id, spans...).Proto()),
		writeMessage(&effects, settingsKey, &peerpb.CellSettings{GarbageGracePeriod: int64(garbageGracePeriod)}),
	)
	return effects, err
}

func readOwnership(reader valueReader) (*ownership.State, error) {
	var message peerpb.Ownership
	if err := readMessage(reader, ownershipKey, &message); err != nil {
		return nil, err
	}
	return ownership.ParseState(&message)
}

func encodeMoveKey(keyspace byte, move ownership.Move) []byte {
	if move.Span.StartKey == "" {
		return append([]byte{keyspace}, move.Span.First[:]...)
	}
	hash := sha256.Sum256(append(move.Span.First[:], move.Span.StartKey...))
	return append([]byte{keyspace}, hash[:routing.KeySize]...)
}

func readReceipt(reader valueReader, move ownership.Move) (ownership.Receipt, error) {
	var message peerpb.MoveReceipt
	err := readMessage(reader, encodeMoveKey(receiptKeyspace, move), &message)
	records, recordsErr := ownership.ParseRecords(message.Records)
	var times *ownership.CopyTimes
	if records != nil {
		times = &ownership.CopyTimes{Records: records}
	}
	return ownership.Receipt{
		Progress:          ownership.ParseProgress(message.Progress),
		TimeOffset:        time.Duration(message.TimeOffset),
		SourceIncarnation: ownership.Incarnation(message.SourceIncarnation),
		Times:             times,
	}, errors.Join(err, recordsErr)
}

func writeReceipt(writer kv.Writer, move ownership.Move, receipt ownership.Receipt) error {
	message := &peerpb.MoveReceipt{
		Progress:          receipt.Proto(),
		TimeOffset:        int64(receipt.TimeOffset),
		SourceIncarnation: uint64(receipt.SourceIncarnation),
		Records:           ownership.EncodeRecords(receipt.Times.GetRecords()),
	}
	return writeMessage(writer, encodeMoveKey(receiptKeyspace, move), message)
}

// valueReader is the part of kv.Reader that reads single keys.
type valueReader interface {
	Get(key []byte) (value []byte, found bool, err error)
}

type storedMessage interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// readMessage leaves message empty if key is absent.
func readMessage(reader valueReader, key []byte, message storedMessage) error {
	value, _, err := reader.Get(key)
	if err == nil {
		err = message.UnmarshalVT(value)
	}
	if err != nil {
		return fmt.Errorf("read key %q: %w", key, err)
	}
	return nil
}

func writeMessage(writer kv.Writer, key []byte, message storedMessage) error {
	value, err := message.MarshalVT()
	if err != nil {
		return fmt.Errorf("encode the value of key %q: %w", key, err)
	}
	writer.Set(key, value)
	return nil
}
