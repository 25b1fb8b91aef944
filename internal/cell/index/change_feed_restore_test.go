package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestCopyThatAppliesEachChangeFollowsARestoreOfTheNullVersion(t *testing.T) {
	source, copied := newFixture(t), newFixture(t)
	source.executeRequest(&pb.PutBucketChangeFeedRequest{Enabled: true})
	source.putObject("k", "earlier")
	earlier := source.copyState()
	source.scope.Time++
	source.putObject("k", "later")
	source.scope.Time++
	source.restoreFrom(earlier)
	for _, change := range source.executeRequest(&pb.ReadChangesRequest{}).GetReadChanges().Changes {
		if change.Kind == pb.Change_DELETE {
			copied.deleteObject(change.Key, change.VersionId)
		} else if change.Version != nil {
			copied.putVersion(
				&pb.PutVersionRequest{Version: change.Version, AcceptFreedLocations: true, AllowDeleted: true})
		}
	}
	require.Equal(t, "earlier", string(copied.exportVersions()[0].Location))
}
