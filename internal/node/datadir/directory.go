// Package datadir owns the layout of a node's data directory: its lock, its
// format version, its binding to one node and region, and the atomic creation
// and deletion of replica directories. docs/reference/formats.md lists the files.
//
// A Directory is safe for concurrent use.
package datadir

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

var (
	// maxFormatVersion is the newest layout that this build reads.
	maxFormatVersion = peerpb.FindStoredFormats(peerpb.CurrentProtocol).Directory
	// initialFormatVersion is the layout of a new directory, which the previous release can open.
	initialFormatVersion = peerpb.FindStoredFormats(peerpb.MinProtocol).Directory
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
	fs    vfs.FS
	path  string
	locks []io.Closer
	// requiredRegionID, unless it is empty, is the only ID that BindRegion accepts.
	requiredRegionID string

	// bindSlot serializes writes of the identity.
	bindSlot *semaphore.Weighted
	identity atomic.Pointer[identity]
	// probeSlot serializes ProbeWrite, so that a stalled disk blocks only one call.
	probeSlot *semaphore.Weighted
}

// Open locks the directory at path, creating it if necessary. It fails if
// another process uses it, another node owns it, or its format is newer.
func Open(fs vfs.FS, path, nodeName string) (*Directory, error) {
	directory := &Directory{fs: fs, path: path, bindSlot: semaphore.NewWeighted(1), probeSlot: semaphore.NewWeighted(1)}
	if err := makeDurableDirectory(fs, path); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", path, err)
	}
	err := directory.acquireLocks()
	if err != nil {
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
	case stored.FormatVersion > maxFormatVersion:
		return fmt.Errorf(
			"format version is %d, but this build reads at most %d: run a newer cellindex",
			stored.FormatVersion,
			maxFormatVersion,
		)
	case stored.NodeName != nodeName:
		return fmt.Errorf("it belongs to node %q, but this node is %q", stored.NodeName, nodeName)
	case !isIntact:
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

// readIdentity returns the newest valid copy, or nil if no copy exists. isIntact
// reports that enough copies equal it, including the first, which earlier releases use.
func (d *Directory) readIdentity() (stored *identity, isIntact bool, err error) {
	var copies []identity
	var damage error
	for _, suffix := range []string{"", atomicfile.SpareSuffix} {
		for _, name := range identityFileNames {
			var decoded identity
			content, err := atomicfile.ReadChecksummed(d.fs, d.Path(name+suffix))
			if err == nil {
				err = json.Unmarshal(content, &decoded)
			}
			if err == nil {
				copies = append(copies, decoded)
			} else if !errors.Is(err, os.ErrNotExist) {
				damage = errors.Join(damage, err)
			}
		}
	}
	if len(copies) == 0 {
		return nil, false, damage
	}
	newest, first := slices.MaxFunc(copies, compareIdentities), copies[0]
	currentCopies := slices.DeleteFunc(copies, func(other identity) bool { return other != newest })
	return &newest, first == newest && len(currentCopies) >= len(identityFileNames), nil
}

// compareIdentities orders the copies of one directory by time. Its format version only rises, and it is bound once.
func compareIdentities(a, b identity) int {
	return cmp.Or(cmp.Compare(a.FormatVersion, b.FormatVersion), cmp.Compare(len(a.RegionID), len(b.RegionID)))
}

func (d *Directory) writeIdentity(next identity) error {
	content, err := json.Marshal(next)
	if err != nil {
		return err
	}
	writeCopy := func(path string) error { return atomicfile.WriteChecksummed(d.fs, path, content) }
	for _, name := range identityFileNames {
		if err := atomicfile.UsePathOrSpare(d.Path(name), writeCopy); err != nil {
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

// RequireRegion fails if d is bound to another region than regionID, and prevents such a binding.
// An empty regionID has no effect. It must precede concurrent use.
func (d *Directory) RequireRegion(regionID string) error {
	if boundID := d.RegionID(); regionID != "" && boundID != "" && boundID != regionID {
		return d.newRegionError(boundID, regionID)
	}
	d.requiredRegionID = regionID
	return nil
}

func (d *Directory) newRegionError(ownID, otherID string) error {
	return fmt.Errorf("node %s belongs to region %q, not to region %q", d.NodeName(), ownID, otherID)
}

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
	if ownID := cmp.Or(next.RegionID, d.requiredRegionID, regionID); ownID != regionID {
		return d.newRegionError(ownID, regionID)
	}
	if next.RegionID == regionID {
		return nil
	}
	next.RegionID = regionID
	return d.writeIdentity(next)
}

// HasFormatOf reports whether the releases before protocol refuse the directory.
func (d *Directory) HasFormatOf(protocol uint32) bool {
	return d.identity.Load().FormatVersion >= peerpb.FindStoredFormats(protocol).Directory
}

// RaiseFormatVersion durably makes the releases before protocol refuse the directory. It is idempotent.
func (d *Directory) RaiseFormatVersion(ctx context.Context, protocol uint32) error {
	if d.HasFormatOf(protocol) {
		return nil
	}
	version := peerpb.FindStoredFormats(protocol).Directory
	if err := d.bindSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.bindSlot.Release(1)
	next := *d.identity.Load()
	if next.FormatVersion >= version {
		return nil
	}
	next.FormatVersion = version
	return d.writeIdentity(next)
}

// ProbeWrite creates, syncs and deletes a file beside the replicas. Open deletes one that a crash has left.
func (d *Directory) ProbeWrite(ctx context.Context) error {
	if err := d.probeSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.probeSlot.Release(1)
	path := d.Path(ReplicasName, "probe"+temporarySuffix)
	return errors.Join(d.populateDirectory(path, func(path string) error {
		return atomicfile.WriteChecksummed(d.fs, d.fs.PathJoin(path, "content"), nil)
	}), d.fs.RemoveAll(path))
}

// FS returns the file system that holds the directory.
func (d *Directory) FS() vfs.FS { return d.fs }

// Path joins names to the directory's path.
func (d *Directory) Path(names ...string) string {
	return d.fs.PathJoin(append([]string{d.path}, names...)...)
}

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
