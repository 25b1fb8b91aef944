package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestInitPrintsTheCommandThatFinishesABucketRestore(t *testing.T) {
	problems := listRestoreProblems(&cellindexv1.InitializeRegionResponse{
		UnfinishedRestores: []*cellindexv1.RestoreBucketRequest{
			{Account: "acme", Bucket: "photos", Time: timestamppb.New(time.Unix(1_800_000_000, 1))},
		},
	})
	require.Len(t, problems, 1)
	require.Contains(t, problems[0],
		"'cellindex bucket restore acme/photos --time 2027-01-15T08:00:00.000000001Z --confirm'")
}
