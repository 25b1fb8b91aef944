package index

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// ImportChecker finds the missing versions and locations of an import, in constant memory.
// Its errors name each field of ImportOptions by its flag. The zero ImportChecker is ready for use.
type ImportChecker struct {
	VersionCount int64
	// newerCount is the number of versions that precede the last one in its key.
	newerCount int64
	// statedCount is the sum of bucket_version_count, so that exports can be concatenated.
	statedCount                int64
	hasStatedCount, hasWriteID bool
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
	c.statedCount += imported.GetBucketVersionCount()
	c.hasStatedCount = c.hasStatedCount || imported.BucketVersionCount != nil
	c.hasWriteID = c.hasWriteID || imported.WriteId != 0
	if imported.Size > 0 && len(imported.Location)+len(imported.Parts) == 0 && !options.GetAllowMissingLocations() {
		return newInvalidArgument("size is %d, but key %s has no location and no parts. "+
			"Pass --allow-missing-locations only if the data plane needs none", imported.Size, quoteValue(imported.Key))
	}
	return c.checkHistory(imported, options)
}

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
		return newInvalidArgument("newerVersionCount is %d, but the input has %d newer versions of key %s. "+
			"To import it as it is, pass --confirm-count with its number of versions",
			imported.NewerVersionCount, c.newerCount, quoteValue(imported.Key))
	default:
		return nil
	}
}

func hasConfirmedCount(options *cellindexv1.ImportOptions) bool {
	return options != nil && options.ConfirmedVersionCount != nil
}

// CheckCompleteness follows the last version.
func (c *ImportChecker) CheckCompleteness(options *cellindexv1.ImportOptions) error {
	const hint = ". To import it as it is, pass --confirm-count %[1]d"
	switch confirmedCount := options.GetConfirmedVersionCount(); {
	case hasConfirmedCount(options) && confirmedCount != c.VersionCount:
		return newInvalidArgument("the input has %d versions, but --confirm-count is %d",
			c.VersionCount, confirmedCount)
	case hasConfirmedCount(options):
		return nil
	case c.hasStatedCount && c.statedCount != c.VersionCount:
		return newInvalidArgument(
			"the export is truncated or edited: it has %d versions, but its bucketVersionCount is %d"+hint,
			c.VersionCount, c.statedCount)
	case c.hasWriteID && !c.hasStatedCount:
		return newInvalidArgument(
			"the export is incomplete: it has writeId, but lacks the line with bucketVersionCount"+hint, c.VersionCount)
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

func encodeTallyKey(routingKey routing.Key) []byte { return append(encodeImportKey(routingKey), 0) }

func (t *importTally) encode(buffer []byte) []byte {
	buffer = appendInteger(appendInteger(appendInteger(buffer, t.VersionCount), t.newerCount), t.statedCount)
	return appendInteger(append(buffer, selectFlag(t.hasStatedCount, 1), selectFlag(t.hasWriteID, 1)), t.claimCount)
}

func (b *bucketReader) readImportTally(record importRecord) (tally importTally, _ error) {
	versionCount := record.usage.countVersions()
	if versionCount == 0 {
		return tally, nil
	}
	encoded, found, err := b.reader.Get(encodeTallyKey(b.routingKey))
	if found {
		d := decoder{remaining: encoded}
		tally.ImportChecker = ImportChecker{
			d.readInteger(), d.readInteger(), d.readInteger(), d.readByte() != 0, d.readByte() != 0,
		}
		tally.claimCount = d.readInteger()
		err = d.finish("import tally", encoded)
	}
	// A leader of the second release stores versions without a tally. All of them may belong to the last key.
	tally.newerCount += versionCount - tally.VersionCount
	tally.VersionCount = versionCount
	return tally, err
}
