package replicadir

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/storage/directio"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

// OpenJournal opens the journal of a running node. No log depends on it while the previous
// release can open directory. queue may be nil.
func OpenJournal(
	directory *datadir.Directory, loop *scheduling.Loop, queue *directio.Queue, logger *slog.Logger,
) *raftlog.Journal {
	if err := completeArchives(directory); err != nil {
		logger.Warn("the log of an archived replica is damaged", "error", err)
	}
	listLogs := func() (paths []string, _ error) {
		names, err := directory.ListReplicas()
		for _, name := range names {
			paths = append(paths, directory.FS().PathJoin(directory.ReplicaPath(name), logName))
		}
		return paths, err
	}
	return raftlog.OpenJournal(raftlog.JournalConfig{
		FS:        directory.FS(),
		Directory: directory.Path(datadir.JournalName),
		Loop:      loop,
		Queue:     queue,
		IsEnabled: func() bool { return directory.HasFormatOf(peerpb.ProtocolV5) },
		ListLogs:  listLogs,
		Logger:    logger,
	})
}

// completeArchives serves a replica that an operator has moved or copied to the archive after a crash. It must precede
// the node's use of the journal, which drops or advances that replica's stream.
func completeArchives(directory *datadir.Directory) error {
	names, err := directory.ListArchives()
	for _, name := range names {
		archive := Directory{directory.FS(), directory.ArchivePath(name)}
		isIncomplete, archiveErr := raftlog.NeedsJournal(archive.FS, archive.joinPath(logName))
		if isIncomplete {
			// The node's own journal would let the archive take the stream from the original replica.
			journal := ReadJournal(archive.FS, directory.Path())
			archiveErr = errors.Join(archive.reopenLog(journal), journal.Close())
		}
		err = errors.Join(err, archiveErr)
	}
	return err
}

// ReadJournal opens the journal of the data directory at path without a node. It takes no writes.
func ReadJournal(fs vfs.FS, path string) *raftlog.Journal {
	return raftlog.OpenJournal(raftlog.JournalConfig{
		FS:        fs,
		Directory: fs.PathJoin(path, datadir.JournalName),
		Loop:      scheduling.NewLoop(),
		IsEnabled: func() bool { return false },
		Logger:    slog.New(slog.DiscardHandler),
	})
}

// CompleteLog copies what journal holds for the closed log to its files, so that the directory can move.
func (d Directory) CompleteLog(journal *raftlog.Journal) error {
	if !journal.HasStream(d.joinPath(logName)) {
		return nil
	}
	return d.reopenLog(journal)
}

func (d Directory) reopenLog(journal *raftlog.Journal) error {
	log, err := raftlog.OpenWithOptions(d.FS, d.joinPath(logName), raftlog.OpenOptions{Journal: journal})
	if err != nil {
		return err
	}
	return log.Close()
}
