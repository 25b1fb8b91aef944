package backup_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/filedamage"
)

var confirmationCommand = regexp.MustCompile(`cellindex (cell restore .*)`)

func TestConfirmedCellRestoreLosesNoMoreThanItsPlanNamed(t *testing.T) {
	t.Parallel()
	store := newDirectoryStore(t)
	f, bucket := startOneCell(t)
	f.putObject(bucket, "before", "before")
	f.RequireCLI("backup", "enable", store.url)
	f.putInNewSegment(store, bucket, "last")
	f.destroyDisks("node-1", "node-2", "node-3")
	planRestore := func() (arguments []string) {
		plan := f.requireFailure(3, "requires --confirm", "cell", "restore", "cell-001")
		return strings.Fields(confirmationCommand.FindStringSubmatch(plan.Stdout)[1])
	}
	confirmation, segments := planRestore(), listBlobs(t, store, "segments/*")
	require.NoError(t, filedamage.FlipBit(segments[len(segments)-1]))

	f.requireFailure(3, "the plan named", confirmation...)
	f.RequireCLI(planRestore()...)
	require.Contains(t, f.listKeys(bucket), "before")
}
