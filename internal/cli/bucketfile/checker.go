package bucketfile

import (
	"cmp"
	"errors"
	"fmt"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/index"
)

// checker checks what depends on several lines or on Options. It gets the lines in the order of compareLines.
type checker struct {
	options Options
	claims  claimSet

	versionCount int64
	// previous is the last version, and newerCount the number of versions of its key that precede it.
	previous   line
	newerCount int64

	versioningLine  line
	needsVersioning bool

	// statedCount is the sum of bucketVersionCount, so that exports can be concatenated.
	statedCount                int64
	hasStatedCount, hasWriteID bool
	// historyGap describes the first version whose newerVersionCount reveals a missing line.
	historyGap error
}

func (c *checker) addLine(current line) error {
	if err := c.addBucketFields(current); err != nil || current.isEmptyBucket() {
		return err
	}
	if current.Size > 0 && len(current.Location)+len(current.Parts) == 0 && !c.options.AllowMissingLocations {
		return fmt.Errorf("size is %d, but key %q has no location and no parts. "+
			"Pass --allow-missing-locations only if the data plane needs none", current.Size, current.Key)
	}
	for location := range current.listLocations {
		c.claimLocation(location, current.Key, current)
	}
	c.versionCount++
	c.hasWriteID = c.hasWriteID || current.WriteId != 0
	c.needsVersioning = c.needsVersioning || index.NeedsVersioning(current.ObjectVersion)
	err := c.checkHistory(current)
	if int64(current.NewerVersionCount) > c.newerCount && c.historyGap == nil {
		c.historyGap = fmt.Errorf("line %d: newerVersionCount is %d, but the input has %d newer versions of key %q",
			current.number, current.NewerVersionCount, c.newerCount, current.Key)
	}
	c.previous = current
	return err
}

// claimLocation takes an empty key for a location that has been delivered as garbage.
func (c *checker) claimLocation(location []byte, key string, source line) {
	if key != "" && c.options.AllowSharedLocations {
		key = "any key"
	}
	c.claims.addClaim(claim{computeFingerprint(string(location)), hashKey(key), source.number, source.GetWriteId()})
}

func (c *checker) addGarbage(page *cellindexv1.ExportGarbageResponse) error {
	if !c.options.ConfirmBytesExist {
		c.claims.maxCollectedWriteID = page.MaxCollectedWriteId
	}
	for _, released := range page.Locations {
		c.claimLocation(released.Location, released.Key, line{})
	}
	return c.claims.err
}

func (c *checker) addBucketFields(current line) error {
	if current.BucketVersionCount != nil {
		c.statedCount, c.hasStatedCount = c.statedCount+current.GetBucketVersionCount(), true
	}
	switch stated := current.BucketVersioning; {
	case stated == cellindexv1.Bucket_UNVERSIONED:
	case c.versioningLine.number == 0:
		c.versioningLine = current
	case stated != c.versioningLine.BucketVersioning:
		return fmt.Errorf("bucketVersioning is %v, expected %v as in line %d",
			stated, c.versioningLine.BucketVersioning, c.versioningLine.number)
	}
	return nil
}

func (c *checker) checkHistory(current line) error {
	if current.Key != c.previous.GetKey() {
		c.newerCount = 0
		if current.isNoncurrent {
			return fmt.Errorf("key %q lacks its latest version: the newest has isLatest false", current.Key)
		}
		return index.ValidateNewestVersion(current.ObjectVersion)
	}
	if current.IsLatest {
		return fmt.Errorf("the latest version of key %q is already in line %d", current.Key, c.previous.number)
	}
	c.newerCount++
	if c.newerCount == 1 { // A key with one version needs no claim.
		c.claims.addClaim(newVersionClaim(c.previous))
	}
	c.claims.addClaim(newVersionClaim(current))
	if current.VersionId == c.previous.VersionId {
		return nil // The claims report the repetition, which is the cause of an equal write ID.
	}
	return index.ValidateWriteOrder(c.previous.ObjectVersion, current.ObjectVersion)
}

// checkCompleteness follows the last line.
func (c *checker) checkCompleteness() error {
	err := c.historyGap
	switch confirmedCount := c.options.ConfirmedCount; {
	case confirmedCount != nil && *confirmedCount == c.versionCount:
		return nil
	case confirmedCount != nil:
		return fmt.Errorf("the input has %d versions, but --confirm-count is %d", c.versionCount, *confirmedCount)
	case c.hasStatedCount && c.statedCount != c.versionCount:
		err = fmt.Errorf("the export is truncated or edited: it has %d versions, but its bucketVersionCount is %d",
			c.versionCount, c.statedCount)
	case c.hasStatedCount:
	case c.hasWriteID:
		err = errors.New("the export is incomplete: it has writeId, but lacks the line with bucketVersionCount")
	case c.versionCount == 0:
		err = errors.New("the input is empty, as after a failed export")
	}
	if err != nil {
		return fmt.Errorf("%w. To import it as it is, pass --confirm-count %d", err, c.versionCount)
	}
	return nil
}

// getVersioning returns what a line states or, without one, what the versions need.
func (c *checker) getVersioning() cellindexv1.Bucket_Versioning {
	if c.needsVersioning {
		return cmp.Or(c.versioningLine.GetBucketVersioning(), cellindexv1.Bucket_ENABLED)
	}
	return c.versioningLine.GetBucketVersioning()
}
