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
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

func (i *Injector) wipeDisk(_ context.Context, target *devcluster.Process) error {
	target.Kill()
	return errors.Join(os.RemoveAll(target.DataDirectory), target.Start())
}

// rollBackDisk restarts target on a copy of its disk that lacks writes which it has acknowledged.
func (i *Injector) rollBackDisk(ctx context.Context, target *devcluster.Process) error {
	oldCopy := target.DataDirectory + ".old"
	target.Kill()
	if err := errors.Join(os.CopyFS(oldCopy, os.DirFS(target.DataDirectory)), target.Start()); err != nil {
		return err
	}
	if _, err := i.waitForRecovery(ctx); err != nil {
		return err
	}
	i.holdFault(ctx)
	target.Kill()
	return errors.Join(os.RemoveAll(target.DataDirectory), os.Rename(oldCopy, target.DataDirectory), target.Start())
}

// corruptDisk inverts one byte of a file. It then scrubs the target's cells,
// because corruption that nothing has read would outlast the fault.
func (i *Injector) corruptDisk(ctx context.Context, target *devcluster.Process) error {
	target.Kill()
	if err := errors.Join(i.corruptFile(target.DataDirectory), target.Start()); err != nil {
		return err
	}
	status, err := i.waitForRecovery(ctx)
	if err != nil {
		return err
	}
	for _, cell := range append(status.Cells, status.Control) {
		if slices.Contains(slices.Concat(cell.Voters, cell.Learners), target.Name) {
			if err := i.scrubCell(ctx, cell.Id); err != nil {
				return fmt.Errorf("scrub %s: %w", cell.Id, err)
			}
		}
	}
	return nil
}

func (i *Injector) scrubCell(ctx context.Context, name string) error {
	cell, err := routing.ParseCellID(name)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return i.CompareDigests(ctx, cell)
}

func (i *Injector) corruptFile(directory string) error {
	var paths []string
	err := filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return err
	}
	path := choose(i.Random, paths)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	// Preallocated space holds no data to corrupt.
	offset := i.Random.IntN(max(1, len(bytes.TrimRight(content, "\x00"))))
	content[offset] ^= 0xff
	i.Logger.Info("corrupting file", "path", path, "offset", offset)
	return os.WriteFile(path, content, 0)
}
