package index

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// ImportChecker finds the missing versions and locations of an import, in constant memory.
// Its errors name each field of ImportOptions by its flag. The zero ImportChecker is ready for use.
type ImportChecker struct {
	VersionCount int64
	// newerCount is the number of versions that precede the last one in its key.
	newerCount int64
	// statedCount is the sum of bucket_version_count, so that exports can be concatenated.
	statedCount    int64
	hasStatedCount bool
	// hasLockedVersion means that a version has a retention or a legal hold.
	hasLockedVersion bool
}

// AddVersion checks the version that follows one of previousKey.
func (c *ImportChecker) AddVersion(
	imported *cellindexv1.ObjectVersion, previousKey string, options *cellindexv1.ImportOptions,
) error {
	c.VersionCount++
	c.newerCount++
	if imported.Key != previousKey {
		c.newerCount = 0
	}
	c.AddStatedCount(imported)
	c.hasLockedVersion = c.hasLockedVersion || hasLock(imported.ExtendedAttributes)
	if !options.GetAllowMissingLocations() {
		if err := checkHasLocation(imported, "Pass --allow-missing-locations"); err != nil {
			return err
		}
	}
	return c.checkHistory(imported, options)
}

func checkHasLocation(imported *cellindexv1.ObjectVersion, remedy string) error {
	if imported.Size == 0 || hasLocation(imported) {
		return nil
	}
	return newInvalidArgument("size is %d, but key %s has no location and no parts. "+
		"%s only if the data plane needs none", imported.Size, quoteValue(imported.Key), remedy)
}

// AddStatedCount is the part of AddVersion that also applies to the line of an empty bucket.
func (c *ImportChecker) AddStatedCount(line *cellindexv1.ObjectVersion) {
	c.statedCount += line.GetBucketVersionCount()
	c.hasStatedCount = c.hasStatedCount || line.BucketVersionCount != nil
}

func hasLocation(imported *cellindexv1.ObjectVersion) bool {
	return len(imported.Location)+len(imported.Parts) > 0
}

// CheckLocationsAccepted refuses a version with a location, unless options accept that no cell can verify one:
// any bucket of any region can reference it, or can have released it.
func CheckLocationsAccepted(imported *cellindexv1.ObjectVersion, options *cellindexv1.ImportOptions) error {
	if !hasLocation(imported) || options.GetAcceptUnverifiedLocations() || options.GetAcceptFreedLocations() {
		return nil
	}
	return newInvalidArgument("key %s has a location, which the index cannot verify. %s",
		quoteValue(imported.Key), locationHint)
}

const locationHint = `An import copies references, not bytes.
Check in the data plane that:
  1. The bytes still exist. They are freed if the source has deleted or replaced a version since the export,
     unless its garbage is paused.
  2. No other bucket references them or has them as garbage, in this region or another. Otherwise a deletion in
     one bucket frees what the other serves. For a copy beside its source, copy the bytes and rewrite the locations.
Then pass --accept-unverified-locations`

func (c *ImportChecker) checkHistory(imported *cellindexv1.ObjectVersion, options *cellindexv1.ImportOptions) error {
	isNoncurrent := !imported.GetIsLatest() && (imported.IsLatest != nil || imported.NewerVersionCount > 0)
	switch {
	case c.newerCount == 0 && isNoncurrent:
		return newInvalidArgument(
			"key %s lacks its latest version: the newest has isLatest false or a newerVersionCount",
			quoteValue(imported.Key))
	case c.newerCount > 0 && imported.GetIsLatest():
		return newInvalidArgument("isLatest is true, but key %s already has a latest version", quoteValue(imported.Key))
	case int64(imported.NewerVersionCount) > c.newerCount && !hasConfirmedCount(options):
		return newInvalidArgument("newerVersionCount is %d, but the input has %d newer versions of key %s. "+countHint,
			imported.NewerVersionCount, c.newerCount, quoteValue(imported.Key))
	default:
		return nil
	}
}

func hasConfirmedCount(options *cellindexv1.ImportOptions) bool {
	return options != nil && options.ConfirmedVersionCount != nil
}

// countHint names no number, because the count of a truncated input would confirm itself.
const countHint = "Take the number of versions and delete markers from the input's source, not from the input, " +
	"and pass it as --confirm-count"

// CheckCompleteness follows the last version.
func (c *ImportChecker) CheckCompleteness(options *cellindexv1.ImportOptions) error {
	switch confirmedCount := options.GetConfirmedVersionCount(); {
	case hasConfirmedCount(options) && confirmedCount != c.VersionCount:
		return newInvalidArgument("the input has %d versions, but --confirm-count is %d",
			c.VersionCount, confirmedCount)
	case hasConfirmedCount(options):
		return nil
	case !c.hasStatedCount && c.VersionCount == 0:
		return newInvalidArgument("the input is empty, as after a failed export. " + countHint)
	case !c.hasStatedCount:
		return newInvalidArgument("the input can be truncated: no line has bucketVersionCount. " + countHint)
	case c.statedCount != c.VersionCount:
		return newInvalidArgument("the export is truncated or edited: it has %d versions, but its bucketVersionCount "+
			"is %d. Repeat the export or, after an edit, pass the intended number as --confirm-count",
			c.VersionCount, c.statedCount)
	default:
		return nil
	}
}

// importTally carries the checks of an incomplete import from one batch to the next. It is
// not part of the importRecord, because nodes of the second release read that too.
type importTally struct {
	ImportChecker
	claimCount int64
}

// lockedVersionFlag is in a byte whose lowest bit is reserved.
const lockedVersionFlag = 1 << 1

func (t *importTally) encode(buffer []byte) []byte {
	buffer = appendInteger(appendInteger(appendInteger(buffer, t.VersionCount), t.newerCount), t.statedCount)
	buffer = append(buffer, selectFlag(t.hasStatedCount, 1), selectFlag(t.hasLockedVersion, lockedVersionFlag))
	return appendInteger(buffer, t.claimCount)
}

func (b *bucketReader) readImportTally(record importRecord) (tally importTally, _ error) {
	versionCount := record.usage.countVersions()
	if versionCount == 0 {
		return tally, nil
	}
	encoded, found, err := b.reader.Get(importTallyLayout.encodePartitionKey(b.getStart()))
	if found {
		d := decoder{remaining: encoded}
		tally.ImportChecker = ImportChecker{
			d.readInteger(), d.readInteger(), d.readInteger(), d.readByte() != 0, d.readByte()&lockedVersionFlag != 0,
		}
		tally.claimCount = d.readInteger()
		err = d.finish("import tally", encoded)
	}
	// A leader of the second release stores versions without a tally. All of them may belong to the last key.
	tally.newerCount += versionCount - tally.VersionCount
	tally.VersionCount = versionCount
	return tally, err
}
