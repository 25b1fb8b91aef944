package security

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func newAuthority(t *testing.T) KeyPair {
	authority, err := CreateAuthority(time.Hour)
	require.NoError(t, err)
	return authority
}

func issueCredentials(
	t *testing.T,
	directory string,
	authority KeyPair,
	identity Identity,
	hosts ...string,
) *Credentials {
	require.NoError(t, IssueToDirectory(directory, authority, CertificateRequest{identity, hosts, time.Hour}))
	credentials, err := LoadCredentials(directory)
	require.NoError(t, err)
	return credentials
}

// runHandshake returns the identity under which the server sees the client.
func runHandshake(t *testing.T, server, client *tls.Config) (Identity, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientResult := make(chan error, 1)
	go func() {
		connection, err := tls.Dial("tcp", listener.Addr().String(), client)
		if err == nil {
			t.Cleanup(func() { connection.Close() })
		}
		clientResult <- err
	}()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	connection := tls.Server(accepted, server)
	err = errors.Join(connection.Handshake(), <-clientResult)
	return IdentifyConnection(new(connection.ConnectionState())), err
}

func TestHandshakeIdentifiesCaller(t *testing.T) {
	authority := newAuthority(t)
	server := issueCredentials(t, t.TempDir(), authority, Identity{Name: "node-1", Role: RoleNode}, "127.0.0.1")
	expected := Identity{Name: "uploader", Role: RoleFrontend, Accounts: []string{"acme", "a&b=c"}}
	client := issueCredentials(t, t.TempDir(), authority, expected).ClientConfig()

	actual, err := runHandshake(t, server.ServerConfig(), client)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.NoError(t, actual.AuthorizeAccount("acme"))
	require.ErrorContains(t, actual.AuthorizeAccount("other"), "limited to accounts")
	require.Error(t, actual.AuthorizeAccount(""))
	require.Error(t, actual.Authorize(Replicate))
	require.Error(t, actual.AuthorizeMethod("/unlisted.Service/Method"))

	foreign := issueCredentials(t, t.TempDir(), newAuthority(t), Identity{Name: "other", Role: RoleOperator})
	client.GetClientCertificate = foreign.ClientConfig().GetClientCertificate
	_, err = runHandshake(t, server.ServerConfig(), client)
	require.ErrorContains(t, err, "unknown authority")

	client.GetClientCertificate = nil
	_, err = runHandshake(t, server.ServerConfig(), client)
	require.ErrorContains(t, err, "didn't provide a certificate")
	anonymous, err := runHandshake(t, server.HTTPServerConfig(), client)
	require.NoError(t, err)
	require.Error(t, anonymous.Authorize(Discover))
}

func TestCredentialsReload(t *testing.T) {
	serverDirectory, nodeIdentity := t.TempDir(), Identity{Name: "node-1", Role: RoleNode}
	server := issueCredentials(t, serverDirectory, newAuthority(t), nodeIdentity, "127.0.0.1")
	config := server.ServerConfig()
	replacement := newAuthority(t)
	client := issueCredentials(t, t.TempDir(), replacement, Identity{Name: "alice", Role: RoleViewer})
	_, err := runHandshake(t, config, client.ClientConfig())
	require.Error(t, err)

	issueCredentials(t, serverDirectory, replacement, nodeIdentity, "127.0.0.1")
	server.reloadedAt = time.Time{}
	_, err = runHandshake(t, config, client.ClientConfig())
	require.NoError(t, err)

	require.NoError(t, os.Truncate(filepath.Join(serverDirectory, privateKeyFile), 10))
	server.reloadedAt = time.Time{}
	_, err = runHandshake(t, config, client.ClientConfig())
	require.NoError(t, err, "a damaged directory must leave the previous files in use")
}

func TestReissuedDirectoryTrustsBothAuthorities(t *testing.T) {
	directory, nodeIdentity := t.TempDir(), Identity{Name: "node-1", Role: RoleNode}
	previous, replacement := newAuthority(t), newAuthority(t)
	for _, authority := range []KeyPair{previous, replacement, replacement} {
		issueCredentials(t, directory, authority, nodeIdentity, "127.0.0.1")
	}
	actual, err := os.ReadFile(filepath.Join(directory, authorityCertificateFile))
	require.NoError(t, err)
	require.Equal(t, string(replacement.Certificate)+string(previous.Certificate), string(actual))
}

func TestAppendedAuthorityIsTrustedHoweverItsFileWasSaved(t *testing.T) {
	previous, replacement := newAuthority(t), newAuthority(t)
	client := issueCredentials(t, t.TempDir(), replacement, Identity{Name: "router", Role: RoleFrontend})
	first, second := string(previous.Certificate), string(replacement.Certificate)
	for name, bundle := range map[string]string{
		"byte order marks": "\ufeff" + first + "\ufeff" + second,
		"no final newline": strings.TrimSpace(first) + strings.TrimSpace(second),
		"both, with CRLF":  strings.ReplaceAll(strings.TrimSpace(first)+"\ufeff"+second, "\n", "\r\n"),
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			issueCredentials(t, directory, replacement, Identity{Name: "node-1", Role: RoleNode}, "127.0.0.1")
			require.NoError(t, os.WriteFile(filepath.Join(directory, authorityCertificateFile), []byte(bundle), 0o600))
			server, err := LoadCredentials(directory)
			require.NoError(t, err)
			_, err = runHandshake(t, server.ServerConfig(), client.ClientConfig())
			require.NoError(t, err)
			expected := x509.NewCertPool()
			expected.AppendCertsFromPEM([]byte(first + second))
			require.True(t, expected.Equal(server.ClientConfig().RootCAs))
		})
	}
}

func TestAppendedAuthorityInUTF16StopsARotation(t *testing.T) {
	directory, identity := t.TempDir(), Identity{Name: "node-1", Role: RoleNode}
	previous, replacement := newAuthority(t), newAuthority(t)
	issueCredentials(t, directory, previous, identity, "127.0.0.1")
	expected, err := loadKeyPair(directory, certificateFile, privateKeyFile)
	require.NoError(t, err)
	appended, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(replacement.Certificate)
	require.NoError(t, err)
	path := filepath.Join(directory, authorityCertificateFile)
	require.NoError(t, os.WriteFile(path, append(previous.Certificate, appended...), 0o600))

	_, err = LoadCredentials(directory)
	require.ErrorContains(t, err, "UTF-16")
	request := CertificateRequest{identity, []string{"127.0.0.1"}, time.Hour}
	require.ErrorContains(t, IssueToDirectory(directory, replacement, request), "UTF-16")
	actual, err := loadKeyPair(directory, certificateFile, privateKeyFile)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestSaveAuthorityKeepsExistingAuthority(t *testing.T) {
	directory, expected := t.TempDir(), newAuthority(t)
	require.NoError(t, SaveAuthority(directory, expected))
	require.ErrorIs(t, SaveAuthority(directory, newAuthority(t)), os.ErrExist)
	actual, err := LoadAuthority(directory)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestCheckListenAddress(t *testing.T) {
	var plaintext *Credentials
	for _, address := range []string{"127.0.0.1:1", "localhost:1", "[::1]:1"} {
		require.NoError(t, plaintext.CheckListenAddress(address))
	}
	for _, address := range []string{":1", "0.0.0.0:1", "[::]:1", "node-1.example.com:1"} {
		require.ErrorContains(t, plaintext.CheckListenAddress(address), "without TLS")
		require.NoError(t, new(Credentials).CheckListenAddress(address))
	}
}

func TestAuditLogRecordsRequestAndResult(t *testing.T) {
	var output bytes.Buffer
	caller := Identity{Name: "alice\n", Role: RoleOperator}
	recordResult, _ := NewAuditLog(&output).recordRequest(
		context.Background(),
		caller,
		"/Admin/Drain",
		wrapperspb.String("node-1"),
	)
	recordResult(status.Error(codes.FailedPrecondition, "refused"))

	var request, result map[string]string
	decoder := json.NewDecoder(&output)
	require.NoError(t, errors.Join(decoder.Decode(&request), decoder.Decode(&result)))
	require.Subset(t, request, map[string]string{"caller": "alice\n", "role": "operator", "request": `"node-1"`})
	require.Subset(t, result, map[string]string{
		"call_id": request["call_id"],
		"code":    "FailedPrecondition",
		"error":   "refused",
	})
}
