package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func (f *fixture) planSettings(restore *BucketRestore) *pb.BucketRestorePlan {
	plan := &pb.BucketRestorePlan{}
	require.NoError(f.t, restore.PlanSettings(f.copyState().store, plan))
	return plan
}

func TestRestoreKeepsTheSettingsThatChangeAfterItsFirstStep(t *testing.T) {
	for _, restoresSettings := range []bool{false, true} {
		f := newFixture(t)
		f.putKeys("a", "b")
		restore := f.newRestore(f.copyState())
		restore.RestoresSettings = restoresSettings
		f.deleteAllVersions()
		changes, err := f.listChanges(restore)
		require.NoError(t, err)
		require.NoError(t, f.applyRestoreStep(restore, RestoreStep{}))

		f.enableVersioning()
		f.setDefaultRetention(&pb.DefaultRetention{Mode: pb.ObjectRetention_COMPLIANCE, Days: 1})
		f.putDocument("policy", "private")
		expected := f.exportConfiguration()
		f.applyChanges(restore, changes, func() bool { return true })
		requireEqualMessages(t, expected, f.exportConfiguration())
	}
}

func TestRestoreChangesTheSettingsOfAnExistingBucketOnlyOnRequest(t *testing.T) {
	f := newFixture(t)
	f.enableVersioning()
	f.setDefaultRetention(nil)
	f.putDocument("policy", "public")
	f.putDocument("s3.lifecycle", "expire all")
	earlier, earlierSettings := f.copyState(), ExtractFurtherSettings(f.exportConfiguration())
	f.setDefaultRetention(&pb.DefaultRetention{Mode: pb.ObjectRetention_COMPLIANCE, Years: 7})
	f.putDocument("policy", "private")
	f.putDocument("s3.lifecycle", "")
	f.putDocument("s3.tags", "a=b")
	expected := f.exportConfiguration()
	differences := []string{
		"change the default retention from COMPLIANCE for 7 years to none",
		`replace document "policy"`, `add document "s3.lifecycle"`, `delete document "s3.tags"`,
	}

	restore := f.newRestore(earlier)
	requireEqualMessages(t, &pb.BucketRestorePlan{OmittedSettings: differences}, f.planSettings(restore))
	f.runRestore(restore)
	requireEqualMessages(t, expected, f.exportConfiguration())

	restore = f.newRestore(earlier)
	restore.RestoresSettings = true
	requireEqualMessages(t, &pb.BucketRestorePlan{ChangedSettings: differences}, f.planSettings(restore))
	f.runRestore(restore)
	requireEqualMessages(t, earlierSettings, ExtractFurtherSettings(f.exportConfiguration()))
}

func TestRestoreDoesNotSuspendVersioning(t *testing.T) {
	f := newFixture(t)
	earlier := f.copyState()
	f.enableVersioning()
	f.restoreFrom(earlier)
	require.Equal(t, pb.Bucket_ENABLED, f.exportConfiguration().Versioning)
}

func TestDeletedBucketReturnsWithoutItsLifecycleRules(t *testing.T) {
	f := newFixture(t)
	f.enableVersioning()
	f.putDocument("policy", "private")
	f.putDocument("s3.lifecycle", "expire all")
	restore := f.newRestore(f.copyState())
	f.executeRequest(&pb.DeleteBucketRequest{})

	requireEqualMessages(t, &pb.BucketRestorePlan{
		ChangedSettings: []string{"change versioning from UNVERSIONED to ENABLED", `add document "policy"`},
		OmittedSettings: []string{`add document "s3.lifecycle"`},
	}, f.planSettings(restore))
	f.runRestore(restore)
	documents := f.exportConfiguration().Documents
	require.Len(t, documents, 1)
	require.Equal(t, "policy", documents[0].Name)
}

func TestBucketWhoseRecordIsLostReturnsWithItsChangeFeed(t *testing.T) {
	earlier, f := newFixture(t), newEmptyFixture(t)
	earlier.executeRequest(&pb.PutBucketChangeFeedRequest{Enabled: true})
	restore := f.newRestore(earlier.copyState())
	require.Equal(t, []string{"enable the change feed"}, f.planSettings(restore).ChangedSettings)
	f.runRestore(restore)
	require.True(t, f.executeRequest(&pb.GetBucketRequest{}).GetGetBucket().ChangeFeedEnabled)
}
