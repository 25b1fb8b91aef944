package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/blob"
)

const (
	// A write may take writeTimeout plus the time of its content at minWriteBytesPerSecond.
	writeTimeout           = 10 * time.Second
	minWriteBytesPerSecond = 256 << 10
	// readTimeout applies to one blob, or to one page of a listing.
	readTimeout = 2 * time.Minute

	MaxConcurrentRequests = 8

	// maxTransferCount bounds the attempts of a call whose response is cut or corrupted.
	maxTransferCount   = 4
	transferRetryDelay = 50 * time.Millisecond
)

// ErrDamaged is wrapped by the error for a blob that a working store has lost or changed.
var ErrDamaged = errors.New("damaged")

// Directory is the blobs of one kind. Its calls have timeouts.
type Directory struct {
	store blob.Store
	path  string
	// damage is shared with the parent and the subdirectories.
	damage *damageRecord
}

// damageRecord holds the damage that reads have found, which a listing need not show.
type damageRecord struct {
	mutex       sync.Mutex
	errorByPath map[string]error
	// deletedPaths lists the blobs whose absence is no damage, until takeDeletedPaths.
	deletedPaths []string
}

func newRootDirectory(store blob.Store) Directory {
	return Directory{store: store, damage: &damageRecord{errorByPath: map[string]error{}}}
}

func (d Directory) openSubdirectory(name string) Directory {
	d.path = d.getPath(name)
	return d
}

func (d Directory) getPath(name string) string { return path.Join(d.path, name) }

func (d Directory) newDamageError(name, format string, arguments ...any) error {
	return fmt.Errorf("%s is %w: %s", d.getPath(name), ErrDamaged, fmt.Sprintf(format, arguments...))
}

// omitCancellationCause filters every error of the store. An HTTP request fails with the cause of its
// context, which can be the ErrDamaged of another blob.
func omitCancellationCause(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil && !errors.Is(ctx.Err(), context.Cause(ctx)) {
		return ctx.Err()
	}
	return err
}

// retryTransfer repeats call while its response is cut or corrupted in transit. A timeout is not repeated.
func retryTransfer(ctx context.Context, call func() error) error {
	for attempt := 1; ; attempt++ {
		err := call()
		isRepeatable := errors.Is(err, blob.ErrInterrupted) || errors.Is(err, errDownloadsDiffer)
		if !isRepeatable || errors.Is(err, context.DeadlineExceeded) || attempt == maxTransferCount ||
			!concurrent.Sleep(ctx, transferRetryDelay<<attempt) {
			return err
		}
	}
}

// callStore gives each attempt of call the timeout.
func callStore(ctx context.Context, timeout time.Duration, call func(context.Context) error) error {
	return retryTransfer(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return omitCancellationCause(ctx, call(ctx))
	})
}

// CountDamagedBlobs covers all directories.
func (d Directory) CountDamagedBlobs() int {
	d.damage.mutex.Lock()
	defer d.damage.mutex.Unlock()
	return len(d.damage.errorByPath)
}

// recordOutcome returns err, which is the result of reading or writing a whole blob.
func (d Directory) recordOutcome(name string, err error) error {
	d.damage.mutex.Lock()
	defer d.damage.mutex.Unlock()
	if errors.Is(err, ErrDamaged) {
		d.damage.errorByPath[d.getPath(name)] = err
	} else if err == nil {
		delete(d.damage.errorByPath, d.getPath(name))
	}
	return err
}

// checkEntry returns the damage of a listed blob that is known without reading it now.
func (d Directory) checkEntry(listed blob.Entry, expectedSize int64) error {
	if listed.Size != expectedSize {
		return d.newDamageError(listed.Name, "it has %d bytes, expected %d", listed.Size, expectedSize)
	}
	d.damage.mutex.Lock()
	defer d.damage.mutex.Unlock()
	return d.damage.errorByPath[d.getPath(listed.Name)]
}

// WriteBlob creates or replaces the blob name.
func (d Directory) WriteBlob(ctx context.Context, name string, content blob.Content) error {
	timeout := writeTimeout + time.Duration(content.Size/minWriteBytesPerSecond)*time.Second
	return d.recordOutcome(name, callStore(ctx, timeout, func(ctx context.Context) error {
		return d.store.Put(ctx, d.getPath(name), content)
	}))
}

// WriteEmptyBlob stores a fact that its name holds, and that a listing therefore shows.
func (d Directory) WriteEmptyBlob(ctx context.Context, name string) error {
	return d.WriteBlob(ctx, name, blob.NewContent(nil))
}

// WriteMessage stores the encoding of a message, with its format version and checksum.
func (d Directory) WriteMessage(ctx context.Context, name string, stored message) error {
	encoded, err := encodeMessage(stored)
	if err != nil {
		return err
	}
	return d.WriteBlob(ctx, name, blob.NewContent(encoded))
}

// scanPages visits the entries after startAfter, until visit returns an error or kv.ErrStopScan.
func (d Directory) scanPages(ctx context.Context, startAfter string, visit func([]blob.Entry) error) error {
	return d.scanListing(ctx, d.store.List, startAfter, visit)
}

// scanTree is like scanPages for the blobs of all subdirectories.
func (d Directory) scanTree(ctx context.Context, visit func([]blob.Entry) error) error {
	return d.scanListing(ctx, d.store.ListTree, "", visit)
}

type listFunc func(ctx context.Context, directory, startAfter string) ([]blob.Entry, error)

func (d Directory) scanListing(
	ctx context.Context, listPage listFunc, startAfter string, visit func([]blob.Entry) error,
) error {
	for {
		var page []blob.Entry
		err := callStore(ctx, readTimeout, func(ctx context.Context) (err error) {
			page, err = listPage(ctx, d.path, startAfter)
			return err
		})
		if err != nil || len(page) == 0 {
			return err
		}
		startAfter = page[len(page)-1].Name
		if err := visit(page); errors.Is(err, kv.ErrStopScan) {
			return nil
		} else if err != nil || len(page) < blob.PageSize {
			return err
		}
	}
}

// Listing is sorted by name.
type Listing []blob.Entry

// findIndex returns the index at which name is, or would be.
func (l Listing) findIndex(name string) (_ int, found bool) {
	return slices.BinarySearchFunc(l, name, func(entry blob.Entry, name string) int {
		return strings.Compare(entry.Name, name)
	})
}

// listEntries names subdirectories without their slash.
func (d Directory) listEntries(ctx context.Context, startAfter string) (entries Listing, err error) {
	err = d.scanPages(ctx, startAfter, func(page []blob.Entry) error {
		for _, entry := range page {
			if entry.Name = strings.TrimSuffix(entry.Name, "/"); entry.Name > startAfter {
				entries = append(entries, entry)
			}
		}
		return nil
	})
	slices.SortFunc(entries, func(a, b blob.Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries, err
}

func listParsedNames[Name fmt.Stringer](
	ctx context.Context, d Directory, startAfter string, parse func(string) (Name, error),
) ([]Name, error) {
	entries, err := d.listEntries(ctx, startAfter)
	return parseNames(entries, parse), err
}

// parseNames omits the files of other programs, whose names do not parse.
func parseNames[Name fmt.Stringer](entries Listing, parse func(string) (Name, error)) (names []Name) {
	for _, entry := range entries {
		if name, err := parse(entry.Name); err == nil && name.String() == entry.Name {
			names = append(names, name)
		}
	}
	return names
}

// DeleteBlob succeeds if the blob name is absent.
func (d Directory) DeleteBlob(ctx context.Context, name string) error {
	d.damage.mutex.Lock()
	d.damage.deletedPaths = append(d.damage.deletedPaths, d.getPath(name))
	d.damage.mutex.Unlock()
	return d.recordOutcome(name, callStore(ctx, writeTimeout, func(ctx context.Context) error {
		return d.store.Delete(ctx, d.getPath(name))
	}))
}

// takeDeletedPaths returns the blobs, of any directory, whose deletion has started since the last call.
func (d Directory) takeDeletedPaths() (paths []string) {
	d.damage.mutex.Lock()
	defer d.damage.mutex.Unlock()
	paths, d.damage.deletedPaths = d.damage.deletedPaths, nil
	return paths
}

func (d Directory) deleteBlobs(ctx context.Context, entries []blob.Entry) error {
	deleteEntry := func(ctx context.Context, _ int, entry blob.Entry) error { return d.DeleteBlob(ctx, entry.Name) }
	return concurrent.ForEach(ctx, MaxConcurrentRequests, entries, deleteEntry)
}

// afterEveryName sorts after the names of all blobs.
const afterEveryName = "~"

// deleteBlobsBefore lists at most one page of the blobs that it keeps.
func (d Directory) deleteBlobsBefore(ctx context.Context, firstKeptName string) error {
	return d.scanPages(ctx, "", func(page []blob.Entry) error {
		expiredCount, _ := Listing(page).findIndex(firstKeptName)
		if err := d.deleteBlobs(ctx, page[:expiredCount]); err != nil || expiredCount == len(page) {
			return err
		}
		return kv.ErrStopScan
	})
}
