package upload

import (
	"context"
	"errors"
	"fmt"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage/fileid"
)

// The store cannot tell a clone from its original while the original is stopped. A copy of the
// files shows in the inode numbers, and one of whole disks in their serial numbers.

var errCopied = errors.New("the cell runs on copies of the data directories that wrote this backup; " +
	"if those will never run again, repeat 'cellindex backup enable URL' with --confirm")

// isForeign reports whether err says that the backup belongs to another copy of the cell.
func isForeign(err error) bool { return errors.Is(err, ErrDiverged) || errors.Is(err, errCopied) }

// findDirectoryID returns a hash of the inode number of a replica's directory and of the serial numbers
// of its disks, or 0 if it is unknown.
func (s *Service) findDirectoryID(running *replica.Replica) uint64 {
	_, store := running.Files()
	return fileid.ComputeInodeID(s.FS, s.FS.PathDir(store.Tables().Directory()))
}

// listDirectoryIDs returns the known directory IDs of members, by replica ID.
func listDirectoryIDs(members map[string]*peerpb.MemberDescription) map[uint64]uint64 {
	idByReplica := map[uint64]uint64{}
	for _, described := range members {
		if described.DirectoryId != 0 {
			idByReplica[described.ReplicaId] = described.DirectoryId
		}
	}
	return idByReplica
}

// hasFollowed reports whether this process has heard from writer, and so belongs to the same copy of the cell.
func (t *Term) hasFollowed(writer *peerpb.BackupWriters_Writer) bool {
	return writer.Term != 0 && writer.Term == t.start.FollowedTerm
}

// isCopyOf reports whether every member that last knew has another directory ID now. One unchanged
// member, or one that has followed last, proves that the others were only moved.
func (t *Term) isCopyOf(last *peerpb.BackupWriters_Writer, idByReplica map[uint64]uint64) (isCopy bool) {
	for replicaID, actual := range idByReplica {
		expected, isKnown := last.DirectoryIdByReplica[replicaID]
		if isKnown && actual == expected {
			return false
		}
		isCopy = isCopy || isKnown
	}
	return isCopy && !t.hasFollowed(last)
}

// errForked is the ErrDiverged of a copy that has the same incarnation, and so the same claim to the backup.
var errForked = fmt.Errorf("%w", ErrDiverged)

// recordFork does nothing if the directory IDs show that this is the copy.
func (s *shipper) recordFork(ctx context.Context) error {
	writers := *s.Writers.Load()
	if s.isCopyOf(writers[len(writers)-1], listDirectoryIDs(s.service.describeMembers(ctx, s.Term))) {
		return nil
	}
	return s.target.WriteFork(ctx)
}
