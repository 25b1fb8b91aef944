package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// drawImportedHistory returns versions of the key "k" whose IDs and write IDs come from the same few values.
func drawImportedHistory(t *rapid.T, importNumber int) (versions []*pb.ObjectVersion) {
	ids := []string{"a", "b", nullVersionID, (minKeptSequence + 1).String(), (minKeptSequence + 2).String()}
	ids = rapid.Permutation(ids).Draw(t, "IDs")
	for offset := 4; offset > 0; offset-- {
		if len(versions) > 0 && rapid.Bool().Draw(t, "is omitted") {
			continue
		}
		imported := &pb.ObjectVersion{Key: "k", Location: fmt.Append(nil, importNumber, "-", offset)}
		switch rapid.IntRange(0, 2).Draw(t, "content") {
		case 0:
			imported = &pb.ObjectVersion{Key: "k", DeleteMarker: true}
		case 1:
			imported = newMultipartVersion("k", "")
			for _, part := range imported.Parts {
				part.Location = fmt.Append(part.Location, importNumber, "-", offset)
			}
		}
		imported.VersionId, imported.WriteId = ids[offset], int64(minKeptSequence)+int64(offset)
		versions = append(versions, imported)
	}
	return versions
}

func TestRestoreAcrossImportsWithCollidingIDs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := &comparison{fixture: drawFixture(t)}
		var states []*fixture
		for importNumber := range 3 {
			c.deleteAllVersions()
			if rapid.Bool().Draw(t, "delete the bucket") {
				c.executeRequest(&pb.DeleteBucketRequest{})
			}
			require.NoError(t, c.importSegment(newLastSegment(0, drawImportedHistory(t, importNumber)...)))
			if rapid.Bool().Draw(t, "suspend") {
				c.suspendVersioning()
			}
			states = append(states, c.copyState())
			if rapid.Bool().Draw(t, "raise the protocol version") {
				c.scope.ProtocolVersion = peerpb.ProtocolV5
				c.advanceMigration(t)
			}
		}
		for _, stateIndex := range rapid.SliceOfN(rapid.IntRange(0, 2), 1, 4).Draw(t, "restored states") {
			earlier := states[stateIndex]
			c.restoreWithInterruption(t, earlier)
			expected, _ := earlier.readVersions()
			actual, _ := c.readVersions()
			for i := range expected {
				requireEqualMessages(t, expected[i], actual[i])
			}
			getVersioning := func(f *fixture) pb.Bucket_Versioning {
				return f.executeRequest(&pb.GetBucketRequest{}).GetGetBucket().Bucket.Versioning
			}
			require.Equal(t, getVersioning(earlier), getVersioning(c.fixture))
		}
		for _, listed := range c.exportVersions() {
			c.deleteObject("k", listed.VersionId)
		}
		c.executeRequest(&pb.DeleteBucketRequest{})
		c.acknowledgeGarbage(c.fetchGarbage(0)...)
		c.finishMigration()
		for name := range c.readRecords() {
			require.Contains(t, []string{"bucket", "restore record", "restore hold"}, name)
		}
	})
}
