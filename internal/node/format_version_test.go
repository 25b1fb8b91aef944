package node

import (
	"io"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/replica"
)

func requireFormatVersion(t *testing.T, disk *testDisk, expected string) {
	file, err := disk.Open("/data/identity.0")
	require.NoError(t, err)
	defer file.Close()
	identity, err := io.ReadAll(file)
	require.NoError(t, err)
	require.Contains(t, string(identity), `"format_version":`+expected)
}

func TestDataFormatIsRaisedBeforeTheProtocol(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r, disks := newTestRegion(t), make(chan *testDisk, 1)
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
		requireFormatVersion(t, <-disks, "5")
	})
}

func TestCellKeepsItsProtocolWhileAMemberCanBeRolledBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newTestRegion(t)
		r.startAll()
		require.NoError(t, r.c.node.directory.BindRegion(t.Context(), r.id))
		r.c.disk.fault.Store(&writeFault{"identity", func() error { return syscall.ENOSPC }})
		r.initialize(1)
		isRaised := func() bool { return r.findLeader(testCell).Descriptor().SupportsProtocol(peerpb.CurrentProtocol) }
		time.Sleep(5 * time.Second)
		require.False(t, isRaised(), "c cannot store its format version")

		r.c.powerOff()
		time.Sleep(5 * time.Second)
		require.False(t, isRaised(), "c is stopped")
		require.NoError(t, r.putObject(testCell, "key"))
		requireFormatVersion(t, r.c.disk, "4")

		r.c.start()
		r.waitUntil("the protocol version is raised", isRaised)
	})
}

func TestDataFormatIsRaisedBeforeAReplicaOfTheCurrentProtocolExists(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		descriptor := replica.NewDescriptor(destinationCell, &peerpb.Member{Node: "w", Address: r.w.address})
		descriptor.ProtocolVersion = peerpb.CurrentProtocol
		effects, err := cell.InitialEffects(destinationCell, time.Hour)
		require.NoError(t, err)
		r.w.disk.fault.Store(&writeFault{"identity", func() error { return syscall.ENOSPC }})
		require.ErrorIs(t, r.w.node.host.BootstrapReplica(t.Context(), descriptor, effects), syscall.ENOSPC)
		require.Empty(t, r.w.listDirectory("/data/replicas"))

		r.w.disk.fault.Store(nil)
		require.NoError(t, r.w.node.host.BootstrapReplica(t.Context(), descriptor, effects))
		requireFormatVersion(t, r.w.disk.copySyncedData(), "5")
	})
}
