package node

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestKnownIssueDataFormatIsRaisedAfterTheProtocol(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r, disks := newTestRegion(t), make(chan *testDisk, 1)
		readIdentity := func(disk *testDisk) []byte {
			file, err := disk.Open("/data/identity.0")
			require.NoError(t, err)
			defer file.Close()
			identity, err := io.ReadAll(file)
			require.NoError(t, err)
			return identity
		}
		r.startAll()
		host, disk := r.b.node.host, r.b.disk
		go func() {
			for concurrent.Sleep(t.Context(), time.Millisecond) {
				running := host.FindReplica(testCell)
				if running != nil && running.Descriptor().SupportsProtocol(peerpb.CurrentProtocol) {
					disks <- disk.copySyncedData()
					return
				}
			}
		}()
		r.initialize(1)
		r.waitUntil("the protocol version is raised", func() bool { return len(disks) == 1 })
		knownissue.ExpectFailure(t, "rollback-window",
			bytes.Contains(readIdentity(<-disks), []byte(`"format_version":2`)))

		time.Sleep(time.Second)
		require.Contains(t, string(readIdentity(disk)), `"format_version":3`)
	})
}
