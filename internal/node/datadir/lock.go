package datadir

import (
	"errors"
	"syscall"

	"github.com/vokara/cellindex/internal/base/atomicfile"
)

// A process locks each of these files that is usable, so two processes share one despite a damaged inode.
var lockFileNames = [...]string{"LOCK", "LOCK" + atomicfile.SpareSuffix}

// acquireLocks fails unless it has locked at least one file, and no other process holds any.
func (d *Directory) acquireLocks() error {
	var damage error
	for _, name := range lockFileNames {
		lock, err := d.fs.Lock(d.Path(name))
		switch {
		case err == nil:
			d.locks = append(d.locks, lock)
		case atomicfile.IsUnreadable(err), errors.Is(err, syscall.ENOSPC) && len(d.locks) > 0:
			damage = errors.Join(damage, err)
		default:
			return errors.Join(err, d.Close())
		}
	}
	if len(d.locks) == 0 {
		return damage
	}
	return nil
}

// Close releases the locks.
func (d *Directory) Close() (err error) {
	for _, lock := range d.locks {
		err = errors.Join(err, lock.Close())
	}
	return err
}
