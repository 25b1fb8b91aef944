package upload

import (
	"context"
	"errors"
	"fmt"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage/blob"
)

var errGap = errors.New("the replica no longer has an entry that the backup lacks")

// copyEntries fills s with the synced entries of source up to lastIndex, and stores it unless it is empty.
func copyEntries(
	ctx context.Context, s *backup.Segment, source *replica.Replica, lastIndex uint64, target backup.CellBackup,
) error {
	if err := readEntries(s, source, lastIndex); err != nil || s.IsEmpty() {
		return err
	}
	s.ProtocolVersion = source.Descriptor().GetProtocolVersion()
	_, store := source.Files()
	uploadTable := func(ctx context.Context, _ int, logged backup.LoggedTable) error {
		file, err := store.Tables().Open(logged.Table)
		if err != nil {
			return fmt.Errorf("%w: %w", errGap, err)
		}
		defer file.Close()
		content := blob.Content{Source: file, Size: logged.Table.Size}
		return target.Tables.WriteBlob(ctx, backup.FormatTableName(logged.Entry, logged.Table), content)
	}
	if err := concurrent.ForEach(ctx, backup.MaxConcurrentRequests, s.Tables, uploadTable); err != nil {
		return err
	}
	return s.WriteEntries(ctx, target)
}

func readEntries(s *backup.Segment, source *replica.Replica, lastIndex uint64) error {
	var page []kv.Batch
	for ; s.Name.Index < lastIndex && !s.IsFull(); page = page[1:] {
		if len(page) == 0 {
			var err error
			if page, err = source.ReadEffects(s.Name.Index + 1); errors.Is(err, replica.ErrTruncated) {
				return errGap
			} else if err != nil {
				return err
			}
		}
		if len(page) == 0 {
			break
		}
		s.AddEntry(page[0])
	}
	return s.FindLastTime()
}
