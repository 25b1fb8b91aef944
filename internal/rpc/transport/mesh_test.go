package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type meshMember struct {
	*Mesh
	address  string
	receiver *testReceiver
}

func startMeshMember(t *testing.T) meshMember {
	server := listenOnLoopback(t, nil)
	receiver := newTestReceiver()
	mesh := NewMesh(MeshConfig{Protocol: testProtocol, LocalAddress: server.Address(), Receiver: receiver})
	t.Cleanup(mesh.Close)
	server.Handle(testProtocol, mesh.Accept)
	server.Serve()
	return meshMember{mesh, server.Address(), receiver}
}

func requireDelivery(t *testing.T, sender, recipient meshMember) {
	require.NoError(t, sender.Stream(recipient.address).Send(textMessage(sender.address)))
	require.Equal(t, sender.address, receiveValue(t, recipient.receiver.messages))
}

func TestMesh_AnswersOnAcceptedStream(t *testing.T) {
	first, second := startMeshMember(t), startMeshMember(t)
	requireDelivery(t, first, second)
	requireDelivery(t, second, first)

	accepted := second.Stream(first.address)
	first.Stream(second.address).Close()
	receiveValue(t, accepted.Done())
}

func TestMesh_ReplacesFailedStream(t *testing.T) {
	first, second := startMeshMember(t), startMeshMember(t)
	requireDelivery(t, first, second)
	second.Stream(first.address).Close()
	require.Error(t, receiveValue(t, first.receiver.causes))

	require.Eventually(t,
		func() bool { return first.Stream(second.address).Err() == nil },
		testTimeout,
		time.Millisecond,
	)
	requireDelivery(t, first, second)
}

func TestMesh_DoesNotDialAfterClose(t *testing.T) {
	first, second := startMeshMember(t), startMeshMember(t)
	first.Close()
	require.ErrorIs(t, first.Stream(second.address).Send(textMessage("late")), ErrClosed)
}
