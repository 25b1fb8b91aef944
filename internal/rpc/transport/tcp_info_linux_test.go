package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestIsAcknowledged_DependsOnThePeersKernelAndNotOnItsProcess(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	stream, _ := openTestStream(t, Dialer{Loop: startLoop(t)}, listener.Addr().String())
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer accepted.Close()
	require.Eventually(t, stream.IsAcknowledged, testTimeout, time.Millisecond)

	raw, err := accepted.SyscallConn()
	require.NoError(t, err)
	dropAllPackets := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAllPackets)
	}))
	require.NoError(t, err)
	stream.EnsurePing()
	require.Eventually(t, func() bool { return !stream.IsAcknowledged() }, testTimeout, time.Millisecond)
	require.NoError(t, stream.Err())
}
