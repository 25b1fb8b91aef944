package storage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage/scrubio"
)

// fileVerifiers maps the path of each live file of one kind to its verification.
type fileVerifiers map[string]func(sstable.ReadableFile) error

func (v fileVerifiers) addChecksum(path string, expected fileChecksum) {
	v[path] = func(file sstable.ReadableFile) error { return expected.verifyContent(file) }
}

// VerifyFiles verifies the checksums of everything that a compaction or a restart
// could read. A scan of all keys does not: it skips filters, cached blocks and the
// blocks under a range deletion. Damage is an error that wraps kv.ErrCorruption.
//
// It uses no cache and pins no file. It must not overlap Close.
func (s *Store) VerifyFiles(ctx context.Context, limiter *rate.Limiter) error {
	// Staged files come first, because they become tables.
	for _, listFiles := range []func() (fileVerifiers, error){
		s.listIncompleteTables,
		s.listTables,
		s.listMetadataFiles,
	} {
		if err := s.verifyListedFiles(ctx, listFiles, limiter); err != nil {
			return err
		}
	}
	return s.health.getFailure()
}

func (s *Store) verifyListedFiles(
	ctx context.Context,
	listFiles func() (fileVerifiers, error),
	limiter *rate.Limiter,
) error {
	verifiers, err := listFiles()
	if err != nil {
		return err
	}
	for _, path := range slices.Sorted(maps.Keys(verifiers)) {
		file, fileErr := scrubio.Open(ctx, s.engine.config.FS, path, limiter)
		if fileErr == nil {
			fileErr = errors.Join(verifiers[path](file), file.Close())
		}
		if fileErr == nil {
			continue
		}
		// The file may have become obsolete since it was listed.
		live, err := listFiles()
		if err != nil {
			return err
		}
		if live[path] != nil {
			return fmt.Errorf("verify %s: %w", path, classifyError(fileErr))
		}
	}
	return nil
}

func (s *Store) listIncompleteTables() (fileVerifiers, error) {
	view, verifiers := s.NewView(), fileVerifiers{}
	defer view.Close()
	return verifiers, scanPartialTables(view, func(tableKey []byte, expected fileChecksum) error {
		verifiers.addChecksum(s.getStagedPath(tableKey), expected)
		return nil
	})
}

func (s *Store) listTables() (fileVerifiers, error) {
	levels, err := s.db.SSTables()
	verifiers := fileVerifiers{}
	for _, table := range slices.Concat(levels...) {
		verifiers[s.getTablePath(table)] = s.scrubTable
	}
	return verifiers, err
}

func (s *Store) listMetadataFiles() (fileVerifiers, error) {
	verifiers := fileVerifiers{}
	for path, expected := range s.metadata.listChecksums() {
		verifiers.addChecksum(path, expected)
	}
	return verifiers, nil
}

// verifyCachedTable is for a table that was just written, and is still in the page cache.
func (s *Store) verifyCachedTable(path string) error {
	file, err := s.engine.config.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return s.verifyTable(file, scheduling.AwaitedWork)
}

func (s *Store) scrubTable(file sstable.ReadableFile) error {
	return s.verifyTable(file, scheduling.MaintenanceWork)
}

// verifyTable avoids Reader.ValidateBlockChecksums, which omits value blocks and
// decompresses all others.
func (s *Store) verifyTable(file sstable.ReadableFile, class scheduling.WorkClass) error {
	reader, err := s.newTableReader(file)
	if err != nil {
		return err
	}
	defer reader.Close()
	// The reader and its layout verify the footer, the properties and all indexes.
	layout, err := reader.Layout()
	if err != nil {
		return err
	}
	var handles []block.Handle
	for _, data := range layout.Data {
		handles = append(handles, data.Handle)
	}
	for _, filter := range layout.Filter {
		handles = append(handles, filter.Handle)
	}
	handles = append(append(handles, layout.RangeDel, layout.RangeKey, layout.BlobReferenceIndex), layout.ValueBlock...)
	var buffer []byte
	pacer := s.Budget().NewPacer(class)
	for _, handle := range handles {
		if handle.Length == 0 {
			continue
		}
		pacer.YieldIfDue()
		size := int(handle.Length) + block.TrailerLen
		buffer = slices.Grow(buffer[:0], size)[:size]
		if _, err := file.ReadAt(buffer, int64(handle.Offset)); err != nil {
			return err
		}
		if err := block.ValidateChecksum(block.ChecksumTypeCRC32c, buffer, handle); err != nil {
			return err
		}
	}
	return nil
}
