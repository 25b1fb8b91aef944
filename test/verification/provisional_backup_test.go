package verification

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestKnownIssueControlCellOfThePreviousReleaseDoesNotReportAProvisionalBackup(t *testing.T) {
	t.Parallel()
	layout, url := devcluster.Layout{NodeCount: 3, CellCount: 1}, "file://"+t.TempDir()
	region := devtest.Start(t, devcluster.Config{Binary: getPreviousBinary(t), Layout: layout})
	region.RequireCLI("backup", "enable", url)
	restartNodes(t, devtest.GetBinary(t), region.Nodes[:3]...)
	stored, err := backup.OpenRegion(url, region.WaitUntil(devcluster.IsFullyReplicated).RegionId)
	require.NoError(t, err)
	defer stored.Close()
	require.NoError(t, stored.RecordProvisional(t.Context(), &cellindexv1.RetentionSettings{Revision: 1}, nil))
	time.Sleep(40 * time.Second) // An upgraded control cell checks the backup every 30 s.

	require.ErrorIs(t, stored.CheckNotProvisional(t.Context()), backup.ErrProvisional)
	status := region.WaitUntil(devcluster.IsFullyReplicated)
	knownissue.ExpectFailure(t, "provisional-during-upgrade", !strings.Contains(status.String(), "backup_failing"))
}
