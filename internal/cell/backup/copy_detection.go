package backup

import (
	"errors"
	"syscall"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
)

// The store cannot tell a clone from its original while the original is stopped. A copy of the
// files, unlike one of the whole disk, shows in the inode numbers.

var errCopied = errors.New("the cell runs on copies of the data directories that wrote this backup; " +
	"if those will never run again, repeat 'cellindex backup enable URL' with --confirm")

// isForeign reports whether err says that the backup belongs to another copy of the cell.
func isForeign(err error) bool { return errors.Is(err, errDiverged) || errors.Is(err, errCopied) }

// findInode returns the inode number of a replica's directory, or 0 if it is unknown.
func (s *Service) findInode(running *replica.Replica) uint64 {
	_, store := running.Files()
	if info, err := s.FS.Stat(s.FS.PathDir(store.Tables().Directory())); err == nil {
		if status, isOnDisk := info.Sys().(*syscall.Stat_t); isOnDisk {
			return status.Ino
		}
	}
	return 0
}

// listInodes returns the known inode numbers of members, by replica ID.
func listInodes(members map[string]*peerpb.MemberDescription) map[uint64]uint64 {
	inodeByReplica := map[uint64]uint64{}
	for _, described := range members {
		if described.Inode != 0 {
			inodeByReplica[described.ReplicaId] = described.Inode
		}
	}
	return inodeByReplica
}

// isCopyOf reports whether every member that last knew has another inode number now. One
// unchanged member proves that the others were only moved.
func isCopyOf(last *peerpb.BackupWriters_Writer, inodeByReplica map[uint64]uint64) (isCopy bool) {
	for id, actual := range inodeByReplica {
		expected, isKnown := last.InodeByReplica[id]
		if isKnown && actual == expected {
			return false
		}
		isCopy = isCopy || isKnown
	}
	return isCopy
}
