package cell

import (
	"context"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// ReadBackupWriters returns no writers if the cell has never had a backup with protocol version 3.
func ReadBackupWriters(reader kv.Reader) (*peerpb.BackupWriters, error) {
	writers := &peerpb.BackupWriters{}
	return writers, readMessage(reader, backupWritersKey, writers)
}

// DeleteBackupRecords removes what a cell of a restored region has recorded about the backup of its source.
func DeleteBackupRecords(writer kv.Writer) {
	writer.Delete(backupWritersKey)
	writer.Delete(pendingHoldsKey)
}

// SetBackupWriters commits writers.
func (r *Retention) SetBackupWriters(ctx context.Context, writers *peerpb.BackupWriters) error {
	return r.proposeEntry(func(transaction kv.Transaction, _ *entry) error {
		return writeMessage(transaction, backupWritersKey, writers)
	}).Wait(ctx)
}
