package transport

import (
	"crypto/tls"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/connectivity"

	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

// watchedPeer is a certificate directory.
type watchedPeer struct {
	*security.Credentials
	directory string
}

func newWatchedPeer(t *testing.T, authority security.KeyPair, validity time.Duration) watchedPeer {
	directory := t.TempDir()
	require.NoError(t, security.IssueToDirectory(directory, authority, security.CertificateRequest{
		Identity: security.Identity{Name: "node", Role: security.RoleNode},
		Hosts:    []string{"127.0.0.1"}, Validity: validity,
	}))
	credentials, err := security.LoadCredentials(directory)
	require.NoError(t, err)
	return watchedPeer{credentials, directory}
}

func (p watchedPeer) writeAuthorities(t *testing.T, content []byte) {
	require.NoError(t, os.WriteFile(filepath.Join(p.directory, "ca.crt"), content, 0o600))
}

// openEveryKindOfConnection returns a function that reports which of the connections are still open.
func openEveryKindOfConnection(t *testing.T, client, server watchedPeer) func() map[string]bool {
	network := transporttest.NewNetwork()
	node, err := Listen(ServerConfig{Network: network, Address: "127.0.0.1:1", TLS: server.ServerConfig("h2")})
	require.NoError(t, err)
	node.Handle(testProtocol, newTestReceiver().acceptStream)
	node.Serve()
	t.Cleanup(node.Stop)
	dialer := Dialer{Network: network, TLS: client.ClientConfig}
	stream, _ := openTestStream(t, dialer, "127.0.0.1:1")

	pool := NewPool(dialer)
	t.Cleanup(pool.Close)
	connection, err := pool.Get("127.0.0.1:1")
	require.NoError(t, err)
	connection.Connect()

	source, err := network.Listen("127.0.0.1:2")
	require.NoError(t, err)
	listener := NewTLSListener(source, server.HTTPServerConfig(), handshakeTimeout)
	t.Cleanup(func() { listener.Close() })
	conn, err := network.Dial(t.Context(), "127.0.0.1:2")
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	config, httpsEnded := client.ClientConfig(), make(chan struct{}, 1)
	config.ServerName = "127.0.0.1"
	go func() {
		_, _ = io.Copy(io.Discard, tls.Client(conn, config))
		httpsEnded <- struct{}{}
	}()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { accepted.Close() })

	return func() map[string]bool {
		time.Sleep(2 * serverCheckInterval)
		return map[string]bool{
			"stream": stream.Err() == nil, "gRPC": connection.GetState() == connectivity.Ready,
			"HTTPS": len(httpsEnded) == 0,
		}
	}
}

func TestConnectionEndsWithTheTrustInItsCertificate(t *testing.T) {
	for _, event := range []string{"server replaces authority", "client replaces authority", "certificate expires"} {
		t.Run(event, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				authority, err := security.CreateAuthority(time.Hour)
				require.NoError(t, err)
				successor, err := security.CreateAuthority(time.Hour)
				require.NoError(t, err)
				client, server := newWatchedPeer(t, authority, 3*time.Minute), newWatchedPeer(t, authority, time.Hour/2)
				getOpenConnections := openEveryKindOfConnection(t, client, server)
				allOpen := map[string]bool{"stream": true, "gRPC": true, "HTTPS": true}
				both := string(successor.Certificate) + string(authority.Certificate)
				for _, harmless := range []string{both, "damaged"} {
					client.writeAuthorities(t, []byte(harmless))
					server.writeAuthorities(t, []byte(harmless))
					require.Equal(t, allOpen, getOpenConnections())
				}

				expected := map[string]bool{"stream": false, "gRPC": false, "HTTPS": false}
				switch event {
				case "server replaces authority":
					server.writeAuthorities(t, successor.Certificate)
				case "client replaces authority":
					client.writeAuthorities(t, successor.Certificate)
					expected["HTTPS"] = true // Its client is not that of this package.
				default:
					time.Sleep(time.Until(client.ExpiresAt()))
				}
				require.Equal(t, expected, getOpenConnections())
			})
		})
	}
}
