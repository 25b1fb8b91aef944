package index

import (
	"errors"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

// A version's retention and legal hold are ExtendedAttributes, so every copy of the version has them.
//
// Invariant: only a bucket with hasObjectLock has such a version. checkIsStorable, updateLock and
// ImportChecker.CheckLocks refuse it elsewhere, and keepObjectLock never clears the flag. The writes to
// other buckets therefore skip enforceObjectLock.

// ErrNeedsClocks is the result of a mutation that has written nothing, because Scope.Clocks has no MajorityTime.
var ErrNeedsClocks = errors.New("the mutation needs the wall clocks of a majority of voters")

// MajorityTime bounds the current Unix time in milliseconds, unless a majority of a cell's voters has a wrong clock.
type MajorityTime struct {
	// The clocks of a majority have reached LowerMs. A retention ends by it.
	LowerMs int64
	// The clocks of a majority have not passed UpperMs. A default retention starts at it, unless it is
	// at least UnknownUpperMs.
	UpperMs int64
}

// UnknownUpperMs means that the clocks differ widely, and that nothing shows which is right.
const UnknownUpperMs = 1 << 62

// VoterClocks supplies the MajorityTime of one mutation.
type VoterClocks interface {
	// GetMajorityTime does not block. Once it has returned true, it always does.
	GetMajorityTime() (_ MajorityTime, isKnown bool)
	// IsReadingReused reports whether that result is from before the mutation. ErrNeedsClocks then gets it a new one.
	IsReadingReused() bool
}

// GetMajorityTime implements VoterClocks.
func (t MajorityTime) GetMajorityTime() (MajorityTime, bool) { return t, true }

// IsReadingReused implements VoterClocks.
func (MajorityTime) IsReadingReused() bool { return false }

func hasLock(extended *cellindexv1.ExtendedAttributes) bool {
	return extended.GetRetention() != nil || extended.GetLegalHold()
}

// enforceObjectLock rejects changes if one would destroy a protected version or weaken its retention.
// Otherwise it gives a new version the default retention.
func (b *bucketWriter) enforceObjectLock(key string, changes []versionChange) error {
	if err := checkLocks(key, changes, b.clocks); err != nil {
		return err
	}
	if first := &changes[0]; first.isNewWrite() && !first.after.isDeleteMarker {
		return b.addDefaultRetention(&first.after.version)
	}
	return nil
}

func checkLocks(key string, changes []versionChange, clocks VoterClocks) error {
	for i := range changes {
		if err := changes[i].checkLock(key, clocks); err != nil {
			return err
		}
	}
	return nil
}

func (c *versionChange) checkLock(key string, clocks VoterClocks) error {
	keepsContent := c.keepsContent()
	if c.before == nil || c.before.isDeleteMarker || (keepsContent && c.cause != causeLockChange) {
		return nil
	}
	before, err := decodeAttributes(c.before.attributes)
	if err != nil {
		return err
	}
	retention := before.extended.GetRetention()
	if keepsContent {
		after, err := decodeAttributes(c.after.attributes)
		if err != nil || isAtLeastAsStrict(after.extended.GetRetention(), retention) {
			return err
		}
	} else if before.extended.GetLegalHold() {
		return cellindexv1.Errorf(cellindexv1.Error_OBJECT_LOCKED,
			"version %s of key %s has a legal hold", quoteVersionID(c.before.formatID()), quoteValue(key))
	}
	if retention == nil || (retention.Mode == cellindexv1.ObjectRetention_GOVERNANCE && c.bypassesGovernance) {
		return nil
	}
	switch now, isKnown := clocks.GetMajorityTime(); {
	case !isKnown:
		return ErrNeedsClocks
	case now.LowerMs > retention.RetainUntilMs:
		return nil
	case now.UpperMs > retention.RetainUntilMs && clocks.IsReadingReused():
		return ErrNeedsClocks
	default:
		return cellindexv1.Errorf(cellindexv1.Error_OBJECT_LOCKED, "version %s of key %s has a %v retention until %s",
			quoteVersionID(c.before.formatID()), quoteValue(key), retention.Mode,
			time.UnixMilli(retention.RetainUntilMs).UTC().Format(time.RFC3339Nano))
	}
}

// isAtLeastAsStrict follows S3, which counts a change of the mode in either direction as weakening.
func isAtLeastAsStrict(next, previous *cellindexv1.ObjectRetention) bool {
	return previous == nil || (next.GetMode() == previous.Mode && next.GetRetainUntilMs() >= previous.RetainUntilMs)
}

func (b *bucketWriter) addDefaultRetention(added *version) error {
	rule := b.defaultRetention
	if rule == (retentionRule{}) {
		return nil
	}
	decoded, err := decodeAttributes(added.attributes)
	if err != nil || decoded.extended.GetRetention() != nil {
		return err
	}
	now, isKnown := b.clocks.GetMajorityTime()
	if !isKnown || now.UpperMs >= UnknownUpperMs {
		return ErrNeedsClocks
	}
	end := time.UnixMilli(now.UpperMs).UTC().AddDate(int(rule.years), 0, int(rule.days))
	decoded.openExtended().Retention = &cellindexv1.ObjectRetention{Mode: rule.mode, RetainUntilMs: end.UnixMilli()}
	added.attributes = decoded.encode(nil)
	return nil
}

// prepareBatchLockChecks keeps an entry of request from returning ErrNeedsClocks after earlier ones have written.
func (b *bucketWriter) prepareBatchLockChecks(request *cellindexv1.DeleteObjectsRequest) error {
	if b.hasObjectLock && mayPromote(request.Envelope()) {
		if _, isKnown := b.clocks.GetMajorityTime(); !isKnown || b.clocks.IsReadingReused() {
			return ErrNeedsClocks
		}
	}
	return nil
}

func (b *bucketWriter) putObjectRetention(
	request *cellindexv1.PutObjectRetentionRequest,
) (*cellindexv1.Response, error) {
	updated, err := b.updateLock(request, request.BypassGovernance, func(next *cellindexv1.ExtendedAttributes) {
		next.Retention = getRequestedRetention(request)
	})
	if err != nil {
		return nil, err
	}
	return (&cellindexv1.PutObjectRetentionResponse{
		VersionId: updated.versionID, WriteId: updated.writeID,
	}).Envelope(), nil
}

// getRequestedRetention returns nil for a removal.
func getRequestedRetention(request *cellindexv1.PutObjectRetentionRequest) *cellindexv1.ObjectRetention {
	if request.Mode == cellindexv1.ObjectRetention_NONE && request.RetainUntilMs == 0 {
		return nil
	}
	return &cellindexv1.ObjectRetention{Mode: request.Mode, RetainUntilMs: request.RetainUntilMs}
}

func (b *bucketWriter) putObjectLegalHold(
	request *cellindexv1.PutObjectLegalHoldRequest,
) (*cellindexv1.Response, error) {
	const bypassesGovernance = false
	updated, err := b.updateLock(request, bypassesGovernance, func(next *cellindexv1.ExtendedAttributes) {
		next.LegalHold = request.Enabled
	})
	if err != nil {
		return nil, err
	}
	return (&cellindexv1.PutObjectLegalHoldResponse{
		VersionId: updated.versionID, WriteId: updated.writeID,
	}).Envelope(), nil
}

func (b *bucketWriter) updateLock(
	request versionRequest, bypassesGovernance bool, update func(*cellindexv1.ExtendedAttributes),
) (versionIDs, error) {
	if err := b.checkHasObjectLock(); err != nil {
		return versionIDs{}, err
	}
	change := versionChange{cause: causeLockChange, bypassesGovernance: bypassesGovernance}
	return b.updateAttributes(request.GetKey(), request.GetVersionId(), change, func(_ *entry, next *attributes) error {
		update(next.openExtended())
		return nil
	})
}

// NeedsClocks reports whether the bucket has Object Lock in view, or gets it from the restore.
func (r *BucketRestore) NeedsClocks(view kv.Reader) (bool, error) {
	var current bucketReader
	err := current.loadRecord(view, r.GetStart())
	return current.hasObjectLock || r.earlier[0].hasObjectLock, err
}

// predictLocks returns a function that sets VersionRestore.IsLocked for the state of b, and then calls visit.
func (b *bucketReader) predictLocks(now MajorityTime, visit func(VersionRestore) error) func(VersionRestore) error {
	return func(requested VersionRestore) error {
		changes, err := b.planVersionRestore(&requested)
		if err == nil {
			err = checkLocks(requested.key, changes, now)
		}
		if requested.IsLocked = errors.Is(err, cellindexv1.Error_OBJECT_LOCKED); err != nil && !requested.IsLocked {
			return err
		}
		return visit(requested)
	}
}
