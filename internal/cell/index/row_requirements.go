package index

import (
	"cmp"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// A recovery can return versions to a bucket that has been deleted since, or replaced by one with other settings.
//
// Invariant: the bucket of a partition with versions exists, and has the versioning and the Object Lock that they
// need. A partition that adopts another state amends it under a higher revision, which all others then adopt.

// rowRequirements are what the versions of a partition need from the state of their bucket.
type rowRequirements struct {
	needsBucket, needsVersioning, needsObjectLock bool
}

// getRowRequirements does not read the rows, so it takes each version to need the settings of the record.
func (r *bucketRecord) getRowRequirements() rowRequirements {
	if r.usage.countVersions() == 0 {
		return rowRequirements{}
	}
	// Generation 0 means that no partition has had a state. In a deleted bucket, the versions are those of an import.
	hasSettings := r.exists || r.generation == 0
	return rowRequirements{
		needsBucket:     hasSettings,
		needsVersioning: r.hasHistory() || (hasSettings && r.isVersioned()),
		needsObjectLock: hasSettings && r.hasObjectLock,
	}
}

// scanRowRequirements is getRowRequirements for rows that have lost their record.
func scanRowRequirements(view kv.Reader, partition routing.Span, pause PauseFunc) (found rowRequirements, _ error) {
	var scanned version
	pauser := usageCounter{pause: pause}
	visit := func(_, value []byte) error {
		if err := scanned.decode(value); err != nil || found.needsObjectLock {
			return cmp.Or(err, kv.ErrStopScan)
		}
		found.needsBucket = true
		found.needsVersioning = found.needsVersioning || !scanned.isNull
		if !scanned.isNullPointer && !scanned.isDeleteMarker {
			decoded, err := decodeAttributes(scanned.attributes)
			if err != nil {
				return err
			}
			found.needsObjectLock = hasLock(decoded.extended)
		}
		return pauser.pauseIfDue()
	}
	err := cmp.Or(kv.Scan(view, encodeSpanRange(currentKeyspace, partition), visit),
		kv.Scan(view, encodeSpanRange(historyKeyspace, partition), visit))
	return found, err
}

// storeRowRequirements makes getRowRequirements return required for a record that lacks its state.
func (r *bucketRecord) storeRowRequirements(required rowRequirements) {
	if r.hasObjectLock = required.needsObjectLock; required.needsVersioning || required.needsObjectLock {
		r.versioning = cellindexv1.Bucket_ENABLED
	}
}

// amendState changes the state as far as it lacks anything that is required.
func (b *bucketWriter) amendState(required rowRequirements) error {
	lacksBucket := required.needsBucket && !b.exists
	lacksSetting := (required.needsVersioning && !b.isVersioned()) || (required.needsObjectLock && !b.hasObjectLock)
	if !lacksBucket && (!b.exists || !lacksSetting) {
		return nil
	}
	b.raiseLastSequence(b.stateRevision)
	if lacksBucket {
		b.markExisting()
		b.recordStateChange()
	}
	return b.updateConfiguration(func(next *cellindexv1.BucketConfiguration) *cellindexv1.BucketConfiguration {
		if required.needsVersioning {
			next.Versioning = cmp.Or(next.Versioning, cellindexv1.Bucket_SUSPENDED)
		}
		if required.needsObjectLock {
			next.ObjectLock = cmp.Or(next.ObjectLock, &cellindexv1.ObjectLockConfiguration{Enabled: true})
		}
		return next
	})
}
