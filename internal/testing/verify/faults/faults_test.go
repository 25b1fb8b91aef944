package faults

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestPowerLossRevertsOnlyUnsyncedWrites(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	disk := &powerLossFS{FS: vfs.Default}
	file, err := disk.Create(path+".new", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write([]byte("synced"))
	require.NoError(t, errors.Join(err, file.SyncData()))
	_, overwriteErr := file.WriteAt([]byte("overwritten"), 3)
	_, appendErr := file.Write([]byte("appended later"))
	require.NoError(t, errors.Join(overwriteErr, appendErr, file.Close(), disk.Rename(path+".new", path)))

	require.NoError(t, disk.losePower())
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "synced", string(actual))
}

func TestOneWayPartitionHoldsBytesUntilItHeals(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address, ruleFile := listener.Addr().String(), filepath.Join(t.TempDir(), "rules")
	network := NewNetwork(t.Context(), ruleFile, ClientAddress)
	dialed, err := network.Dial(t.Context(), address)
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	connections := map[string]net.Conn{ClientAddress: dialed, address: accepted}
	transferByte := func(from, to string) error {
		_, writeErr := connections[from].Write([]byte{1})
		_, readErr := connections[to].Read([]byte{0})
		return errors.Join(writeErr, readErr)
	}

	for _, blocked := range []Link{{ClientAddress, address}, {address, ClientAddress}} {
		require.NoError(t, writeRules(ruleFile, Rules{BlockedLinks: []Link{blocked}}))
		isBlocked := func() bool { return slices.Contains(network.rules.Load().BlockedLinks, blocked) }
		require.Eventually(t, isBlocked, time.Minute, time.Millisecond)
		held := make(chan error, 1)
		go func() { held <- transferByte(blocked.From, blocked.To) }()
		require.NoError(t, transferByte(blocked.To, blocked.From))
		time.Sleep(10 * rulePollInterval)
		require.Empty(t, held)
		require.NoError(t, writeRules(ruleFile, Rules{}))
		require.NoError(t, <-held)
	}
}
