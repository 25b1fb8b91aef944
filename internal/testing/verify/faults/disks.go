package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

func (f *fault) wipeDisk(context.Context) error {
	return f.restartAfter(func() error { return os.RemoveAll(f.target.DataDirectory) })
}

func (f *fault) getCopyPath() string { return f.target.DataDirectory + ".old" }

func (f *fault) copyDisk(ctx context.Context) error {
	err := f.restartAfter(func() error { return os.CopyFS(f.getCopyPath(), os.DirFS(f.target.DataDirectory)) })
	if err == nil {
		_, err = f.waitForRecovery(ctx)
	}
	return err
}

// rollBackDisk restarts the target on the copy of its disk, which lacks writes that it has acknowledged.
func (f *fault) rollBackDisk(context.Context) error {
	return f.restartAfter(func() error {
		return errors.Join(os.RemoveAll(f.target.DataDirectory), os.Rename(f.getCopyPath(), f.target.DataDirectory))
	})
}

func (f *fault) corruptDisk(context.Context) error { return f.restartAfter(f.corruptFile) }

// scrubCells scrubs the target's cells, because corruption that nothing has read would outlast the round.
func (f *fault) scrubCells(ctx context.Context) error {
	status, err := f.waitForRecovery(ctx)
	if err != nil {
		return err
	}
	for _, cell := range append(status.Cells, status.Control) {
		if !slices.Contains(slices.Concat(cell.Voters, cell.Learners), f.target.Name) {
			continue
		}
		id, err := routing.ParseCellID(cell.Id)
		if err == nil {
			err = f.CompareDigests(ctx, id)
		}
		if err != nil {
			return fmt.Errorf("scrub %s: %w", cell.Id, err)
		}
	}
	return nil
}

// corruptFile inverts one byte of one of the target's files.
func (f *fault) corruptFile() error {
	var paths []string
	err := filepath.Walk(f.target.DataDirectory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return err
	}
	path := chooseRandomElement(f.random, paths)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	// Preallocated space holds no data to corrupt.
	offset := f.random.IntN(max(1, len(bytes.TrimRight(content, "\x00"))))
	content[offset] ^= 0xff
	f.Logger.Info("corrupting file", "path", path, "offset", offset)
	return os.WriteFile(path, content, 0)
}
