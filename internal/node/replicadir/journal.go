package replicadir

import (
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
	log, err := raftlog.OpenWithOptions(d.FS, d.joinPath(logName), raftlog.OpenOptions{Journal: journal})
	if err != nil {
		return err
	}
	return log.Close()
}
