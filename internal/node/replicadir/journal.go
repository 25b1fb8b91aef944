package replicadir

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/storage/directio"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

// OpenJournal opens the journal of a running node.
func OpenJournal(
	directory *datadir.Directory, loop *scheduling.Loop, queue *directio.Queue, logger *slog.Logger,
) *raftlog.Journal {
	archiveErr := completeArchives(directory, logger)
	if archiveErr != nil {
		logger.Error("an archive may need the journal, so each log syncs its own files", "error", archiveErr)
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
		IsEnabled: func() bool { return archiveErr == nil },
		ListLogs:  listLogs,
		Logger:    logger,

		NeedsPreviousFormat: func() bool { return !directory.HasFormatOf(peerpb.ProtocolV6) },
	})
}

// completeArchives serves a replica that an operator has moved or copied to the archive after a crash. It must precede
// the node's use of the journal, which drops or advances that replica's stream.
func completeArchives(directory *datadir.Directory, logger *slog.Logger) error {
	paths, err := directory.FindArchivePaths(logName)
	for _, path := range paths {
		archive := Directory{directory.FS(), path}
		isIncomplete, archiveErr := raftlog.NeedsJournal(archive.FS, archive.joinPath(logName))
		if !isIncomplete && archiveErr == nil {
			continue
		}
		// The node's own journal would let the archive take the stream from the original replica.
		journal := ReadJournal(archive.FS, directory.Path())
		if isIncomplete {
			archiveErr = archive.reopenLog(journal)
		}
		err = errors.Join(err, archive.saveJournalIfFailed(journal, archiveErr, logger), journal.Close())
	}
	return err
}

// CheckLogsAreComplete fails if a replica of directory still depends on journal. Every log must be closed.
func CheckLogsAreComplete(directory *datadir.Directory, journal *raftlog.Journal) error {
	names, err := directory.ListReplicas()
	names = slices.DeleteFunc(names, func(name datadir.ReplicaName) bool {
		return !journal.HasStream(directory.FS().PathJoin(directory.ReplicaPath(name), logName))
	})
	if err != nil || len(names) == 0 {
		return err
	}
	return fmt.Errorf("the replicas %v are incomplete without %s/, as after a crash: keep it with them, "+
		"or repair the disk and start and stop the node again", names, datadir.JournalName)
}

// ReadJournal opens the journal of the data directory at path without a node. It takes no writes.
func ReadJournal(fs vfs.FS, path string) *raftlog.Journal {
	return raftlog.OpenJournal(raftlog.JournalConfig{
		FS:        fs,
		Directory: fs.PathJoin(path, datadir.JournalName),
		Loop:      scheduling.NewLoop(),
		IsEnabled: func() bool { return false },
		Logger:    slog.New(slog.DiscardHandler),

		NeedsPreviousFormat: func() bool { return true }, // Each log keeps its format.
	})
}

// CompleteLog copies what journal holds for the closed log to its directory, so that the directory can move.
// If that fails, journal keeps it for completeArchives. A damaged log stays damaged.
func (d Directory) CompleteLog(journal *raftlog.Journal, logger *slog.Logger) {
	if !journal.HasStream(d.joinPath(logName)) {
		return
	}
	if err := d.saveJournalIfFailed(journal, d.reopenLog(journal), logger); err != nil {
		logger.Error("the archived replica is incomplete without the node's journal", "path", d.Path, "error", err)
		journal.PinStream(d.joinPath(logName))
	}
}

// saveJournalIfFailed stores journal with the log if a later attempt may not fail with openErr.
func (d Directory) saveJournalIfFailed(journal *raftlog.Journal, openErr error, logger *slog.Logger) error {
	if openErr == nil {
		return nil
	}
	logger.Warn("the log of the archived replica is damaged", "path", d.Path, "error", openErr)
	if errors.Is(openErr, kv.ErrCorruption) || errors.Is(openErr, os.ErrNotExist) {
		return nil
	}
	return journal.SaveTo(d.joinPath(logName))
}

func (d Directory) reopenLog(journal *raftlog.Journal) error {
	log, err := raftlog.OpenWithOptions(d.FS, d.joinPath(logName), raftlog.OpenOptions{Journal: journal})
	if err != nil {
		return err
	}
	return log.Close()
}
