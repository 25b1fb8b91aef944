package transport

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/rpc/security"
)

const (
	testProtocol = "test"
	testTimeout  = 30 * time.Second
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type textMessage string

func (m textMessage) SizeVT() int { return len(m) }

func (m textMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, m), nil }

// testReceiver records events. If handle is set, it gets the messages instead.
type testReceiver struct {
	handle   func(stream *Stream, message string) error
	messages chan string
	causes   chan error
}

func newTestReceiver() *testReceiver {
	return &testReceiver{messages: make(chan string, 1<<16), causes: make(chan error, 1024)}
}

func newEchoReceiver() *testReceiver {
	receiver := newTestReceiver()
	receiver.handle = func(stream *Stream, message string) error { return stream.Send(textMessage(message)) }
	return receiver
}

func (r *testReceiver) acceptStream(*Stream) (Receiver, error) { return r, nil }

func (r *testReceiver) Receive(stream *Stream, messages [][]byte) error {
	for _, message := range messages {
		if r.handle == nil {
			r.messages <- string(message)
		} else if err := r.handle(stream, string(message)); err != nil {
			return err
		}
	}
	return nil
}

func (r *testReceiver) Closed(_ *Stream, err error) { r.causes <- err }

func receiveValue[T any](t testing.TB, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		require.FailNow(t, "timeout waiting for a channel")
	}
	return value
}

func startLoop(t testing.TB) *scheduling.Loop {
	loop, err := NewLoop(TCP{})
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	return loop
}

// listenOnLoopback returns a server with a loop, like that of a node.
func listenOnLoopback(t testing.TB, config *tls.Config) *Server {
	server, err := Listen(ServerConfig{Address: "127.0.0.1:0", TLS: config, Loop: startLoop(t)})
	require.NoError(t, err)
	t.Cleanup(server.Stop)
	return server
}

func startServer(t testing.TB, config *tls.Config, acceptor Acceptor) *Server {
	server := listenOnLoopback(t, config)
	server.Handle(testProtocol, acceptor)
	server.Serve()
	return server
}

func openTestStream(t testing.TB, dialer Dialer, address string) (*Stream, *testReceiver) {
	receiver := newTestReceiver()
	stream := dialer.OpenStream(address, testProtocol, receiver)
	t.Cleanup(stream.Close)
	return stream, receiver
}

// newTestCredentials returns node credentials of a new authority.
func newTestCredentials(t testing.TB) *security.Credentials {
	authority, err := security.CreateAuthority(time.Hour)
	require.NoError(t, err)
	return issueCredentials(t, authority, security.RoleNode)
}

func issueCredentials(t testing.TB, authority security.KeyPair, role security.Role) *security.Credentials {
	directory := t.TempDir()
	require.NoError(t, security.IssueToDirectory(directory, authority, security.CertificateRequest{
		Identity: security.Identity{Name: string(role) + "-1", Role: role},
		Hosts:    []string{"127.0.0.1"},
		Validity: time.Minute * 30,
	}))
	credentials, err := security.LoadCredentials(directory)
	require.NoError(t, err)
	return credentials
}
