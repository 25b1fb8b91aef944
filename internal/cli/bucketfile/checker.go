package bucketfile

import (
	"cmp"
	"errors"
	"fmt"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/index"
)

// checker checks what depends on several lines or on options. It gets the lines in the order of compareLines.
type checker struct {
	options  *cellindexv1.ImportOptions
	versions index.ImportChecker

	// previous, versioningLine and configurationLine are nil until there is such a line.
	previous, versioningLine, configurationLine *line
	needsVersioning                             bool
	// locationRefusal is reported last, so that the operator confirms only a valid file.
	locationRefusal error
}

// addSettings keeps only those of the lines with the highest revision, which must agree.
func (c *checker) addSettings(current *line) error {
	keptRevision := c.configurationLine.GetBucketConfiguration().GetRevision()
	switch cmp.Compare(current.BucketConfiguration.GetRevision(), keptRevision) {
	case -1:
		return nil
	case 1:
		c.versioningLine, c.configurationLine = nil, nil
	}
	switch stated := current.BucketVersioning; {
	case stated == cellindexv1.Bucket_UNVERSIONED:
	case c.versioningLine == nil:
		c.versioningLine = current
	case stated != c.versioningLine.BucketVersioning:
		return fmt.Errorf("bucketVersioning is %v, expected %v as in line %d",
			stated, c.versioningLine.BucketVersioning, c.versioningLine.LineNumber)
	}
	switch stated := current.BucketConfiguration; {
	case stated == nil:
	case c.configurationLine == nil:
		c.configurationLine = current
	case !stated.EqualVT(c.configurationLine.BucketConfiguration):
		return fmt.Errorf("bucketConfiguration differs from that in line %d", c.configurationLine.LineNumber)
	}
	return nil
}

func (c *checker) addLine(current *line) error {
	if err := c.addSettings(current); err != nil {
		return err
	}
	previousKey := c.previous.GetKey()
	c.previous = current
	if isEmptyBucket(current) {
		c.versions.AddStatedCount(current)
		return nil
	}
	if c.locationRefusal == nil {
		c.locationRefusal = index.CheckLocationsAccepted(current, c.options)
	}
	c.needsVersioning = c.needsVersioning || index.NeedsVersioning(current)
	return c.versions.AddVersion(current, previousKey, c.options)
}

// checkConfirmations follows the last line. It reports all missing ones, because reading a file can take long.
func (c *checker) checkConfirmations() error {
	if err := errors.Join(c.versions.CheckCompleteness(c.options), c.locationRefusal); err != nil {
		return &RefusalError{err}
	}
	return nil
}

// RefusalError is the error for valid lines that can lose objects or their bytes, unless an option accepts them.
type RefusalError struct{ error }

// getVersioning returns what a line states or, without one, what the versions need.
func (c *checker) getVersioning() cellindexv1.Bucket_Versioning {
	if c.needsVersioning {
		return cmp.Or(c.versioningLine.GetBucketVersioning(), cellindexv1.Bucket_ENABLED)
	}
	return c.versioningLine.GetBucketVersioning()
}
