// Package datadir owns the layout of a node's data directory: its lock, its
// format version, its binding to one node and region, and the atomic creation
// and deletion of replica directories. docs/formats.md lists the files.
//
// A Directory is safe for concurrent use.
package datadir

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/vokara/cellindex/internal/base/atomicfile"
)

const (
	// FormatVersion is the newest layout that this build reads. A directory has it after RaiseFormatVersion.
	FormatVersion = 3
	// initialFormatVersion is the layout of any other directory, which the previous release can open.
	initialFormatVersion = 2
)

// The identity is stored twice, because no peer can restore it.
var identityFileNames = [...]string{"identity.0", "identity.1"}

// identity is checksummed JSON in every format version, so that an older build
// can always read FormatVersion.
type identity struct {
	FormatVersion int    `json:"format_version"`
	NodeName      string `json:"node_name"`
	RegionID      string `json:"region_id"`
}

// Directory is a locked data directory.
type Directory struct {
	fs   vfs.FS
	path string
	lock io.Closer

	// bindSlot serializes writes of the identity.
	bindSlot *semaphore.Weighted
	identity atomic.Pointer[identity]
}

// Open locks the directory at path, creating it if necessary. It fails if
// another process uses it, another node owns it, or its format is newer.
func Open(fs vfs.FS, path, nodeName string) (*Directory, error) {
	directory := &Directory{fs: fs, path: path, bindSlot: semaphore.NewWeighted(1)}
	if err := makeDurableDirectory(fs, path); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", path, err)
	}
	var err error
	if directory.lock, err = fs.Lock(directory.Path("LOCK")); err != nil {
		return nil, fmt.Errorf("lock data directory %s, which another process may be using: %w", path, err)
	}
	if err = directory.loadIdentity(nodeName); err == nil {
		err = directory.prepareReplicaDirectories()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open data directory %s: %w", path, err), directory.Close())
	}
	return directory, nil
}

func (d *Directory) loadIdentity(nodeName string) error {
	stored, isIntact, err := d.readIdentity()
	switch {
	case err != nil:
		return err
	case stored == nil:
		return d.createIdentity(nodeName)
	case stored.FormatVersion > FormatVersion:
		return fmt.Errorf(
			"format version is %d, but this build reads at most %d: run a newer cellindex",
			stored.FormatVersion,
			FormatVersion,
		)
	case stored.NodeName != nodeName:
		return fmt.Errorf("it belongs to node %q, but this node is %q", stored.NodeName, nodeName)
	case !isIntact || stored.FormatVersion < initialFormatVersion:
		// An earlier build then refuses the directory, instead of failing on each replica.
		stored.FormatVersion = max(stored.FormatVersion, initialFormatVersion)
		return d.writeIdentity(*stored)
	}
	d.identity.Store(stored)
	return nil
}

func (d *Directory) createIdentity(nodeName string) error {
	names, err := d.fs.List(d.Path(ReplicasName))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if len(names) > 0 {
		return fmt.Errorf("it holds %d replicas but no identity file", len(names))
	}
	return d.writeIdentity(identity{FormatVersion: initialFormatVersion, NodeName: nodeName})
}

// readIdentity returns the first valid copy, which is the newest, or nil if no
// copy exists. isIntact reports that all copies are valid and equal.
func (d *Directory) readIdentity() (stored *identity, isIntact bool, err error) {
	var copies []identity
	var damage error
	for _, name := range identityFileNames {
		var decoded identity
		content, err := atomicfile.ReadChecksummed(d.fs, d.Path(name))
		if err == nil {
			err = json.Unmarshal(content, &decoded)
		}
		if err == nil {
			copies = append(copies, decoded)
		} else if !errors.Is(err, os.ErrNotExist) {
			damage = errors.Join(damage, err)
		}
	}
	if len(copies) == 0 {
		return nil, false, damage
	}
	return &copies[0], len(copies) == len(identityFileNames) && copies[0] == copies[1], nil
}

func (d *Directory) writeIdentity(next identity) error {
	content, err := json.Marshal(next)
	if err != nil {
		return err
	}
	for _, name := range identityFileNames {
		if err := atomicfile.WriteChecksummed(d.fs, d.Path(name), content); err != nil {
			return err
		}
	}
	d.identity.Store(&next)
	return nil
}

// NodeName returns the node to which the directory is bound.
func (d *Directory) NodeName() string { return d.identity.Load().NodeName }

// RegionID returns the region to which the directory is bound, or "".
func (d *Directory) RegionID() string { return d.identity.Load().RegionID }

// BindRegion durably binds an unbound directory to regionID. It is idempotent,
// and fails if the directory is bound to another region.
func (d *Directory) BindRegion(ctx context.Context, regionID string) error {
	if regionID == "" {
		return errors.New("region ID is empty")
	}
	if err := d.bindSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.bindSlot.Release(1)
	next := *d.identity.Load()
	switch next.RegionID {
	case regionID:
		return nil
	case "":
		next.RegionID = regionID
		return d.writeIdentity(next)
	}
	return fmt.Errorf("node %s belongs to region %q, not to region %q", next.NodeName, next.RegionID, regionID)
}

// RaiseFormatVersion durably makes earlier releases refuse the directory. It is idempotent.
func (d *Directory) RaiseFormatVersion(ctx context.Context) error {
	if err := d.bindSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.bindSlot.Release(1)
	next := *d.identity.Load()
	if next.FormatVersion == FormatVersion {
		return nil
	}
	next.FormatVersion = FormatVersion
	return d.writeIdentity(next)
}

// FS returns the file system that holds the directory.
func (d *Directory) FS() vfs.FS { return d.fs }

// Path joins names to the directory's path.
func (d *Directory) Path(names ...string) string {
	return d.fs.PathJoin(append([]string{d.path}, names...)...)
}

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Close() }

// makeDurableDirectory creates path and its missing ancestors, and syncs the
// parent of each.
func makeDurableDirectory(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(path); !errors.Is(err, os.ErrNotExist) || parent == path {
		return err
	}
	if err := makeDurableDirectory(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(path, 0o750); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(fs, parent)
}
