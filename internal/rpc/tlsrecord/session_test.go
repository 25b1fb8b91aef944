package tlsrecord

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func newTestConfigs(t *testing.T) (client, server *tls.Config) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{DNSNames: []string{"node"}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	client = &tls.Config{
		ServerName: "node", RootCAs: x509.NewCertPool(), ClientSessionCache: tls.NewLRUClientSessionCache(1),
	}
	client.RootCAs.AddCert(certificate)
	keyPair := tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey}
	return client, &tls.Config{Certificates: []tls.Certificate{keyPair}}
}

func connectOnLoopback(t *testing.T) (dialed, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

type sessionReader struct {
	session *Session
	source  io.Reader
}

func (r sessionReader) Read(data []byte) (int, error) {
	return r.session.Opener.ReadData(r.source, data)
}

// startEcho makes peer send greeting, return all input, and send close_notify after its end.
func startEcho(peer *tls.Conn, greeting string) {
	go func() {
		defer peer.Close()
		if _, err := io.WriteString(peer, greeting); err == nil {
			_, _ = io.Copy(peer, peer)
		}
	}()
}

func checkEcho(t *testing.T, session *Session, conn net.Conn, greeting string) {
	reader := sessionReader{session, conn}
	checkInput := func(expected []byte) {
		actual := make([]byte, len(expected))
		_, err := io.ReadFull(reader, actual)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	checkInput([]byte(greeting))
	for _, size := range []int{1, 100, maxContentSize - 1, maxContentSize, maxContentSize + 1, 3 * maxContentSize} {
		// The peer follows an update of the outgoing key, and updates its own.
		records := session.Sealer.appendRecord(nil, typeHandshake, []byte{messageKeyUpdate, 0, 0, 1, 1})
		require.NoError(t, session.Sealer.key.updateSecret())
		session.Sealer.isUpdateRequested.Store(size%2 == 0)
		expected := make([]byte, size)
		_, _ = rand.Read(expected[:size/2])
		records, err := session.Sealer.AppendRecords(records, expected)
		require.NoError(t, err)
		_, err = conn.Write(records)
		require.NoError(t, err)
		checkInput(expected)
	}
	_, err := conn.Write(session.Sealer.appendRecord(nil, typeAlert, []byte{1, alertCloseNotify}))
	require.NoError(t, err)
	_, err = reader.Read(make([]byte, 1))
	require.Equal(t, io.EOF, err)
}

func TestClientExchangesDataAndKeyUpdatesWithCryptoTLS(t *testing.T) {
	clientConfig, serverConfig := newTestConfigs(t)
	dialed, accepted := connectOnLoopback(t)
	startEcho(tls.Server(accepted, serverConfig), "greeting")
	session, err := HandshakeClient(dialed, clientConfig)
	require.NoError(t, err)
	checkEcho(t, session, dialed, "greeting")
}

// delayedConn lets the last handshake message and the first data arrive in one read.
type delayedConn struct{ net.Conn }

func (c delayedConn) Read(buffer []byte) (int, error) {
	time.Sleep(20 * time.Millisecond)
	return c.Conn.Read(buffer)
}

// The client accepts session tickets, and the server's configuration allows them.
func TestServerExchangesDataAndKeyUpdatesWithCryptoTLS(t *testing.T) {
	clientConfig, serverConfig := newTestConfigs(t)
	choosingConfig := &tls.Config{
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return serverConfig, nil },
	}
	for _, config := range []*tls.Config{serverConfig, choosingConfig} {
		dialed, accepted := connectOnLoopback(t)
		startEcho(tls.Client(dialed, clientConfig), "greeting")
		session, state, err := HandshakeServer(delayedConn{accepted}, config)
		require.NoError(t, err)
		require.Equal(t, "node", state.ServerName)
		checkEcho(t, session, accepted, "greeting")
	}
}

func TestHandshakeRefusesTLS12(t *testing.T) {
	clientConfig, serverConfig := newTestConfigs(t)
	clientConfig.MaxVersion = tls.VersionTLS12
	dialed, accepted := connectOnLoopback(t)
	startEcho(tls.Client(dialed, clientConfig), "greeting")
	_, _, err := HandshakeServer(accepted, serverConfig)
	require.ErrorContains(t, err, "unsupported versions")
}

func TestClientReportsTheAlertOfAServerThatRefusesIt(t *testing.T) {
	clientConfig, serverConfig := newTestConfigs(t)
	serverConfig.ClientAuth = tls.RequireAnyClientCert
	dialed, accepted := connectOnLoopback(t)
	go func() { _ = tls.Server(accepted, serverConfig).Handshake() }()
	session, err := HandshakeClient(dialed, clientConfig)
	require.NoError(t, err)
	_, err = session.Opener.ReadData(dialed, make([]byte, 1))
	require.EqualError(t, err, "remote error: tls: certificate required")
}

// newLoopedSession returns a session that can open its own records.
func newLoopedSession(t require.TestingT, suiteID uint16) *Session {
	secret := bytes.Repeat([]byte{7}, cipherSuites[suiteID].newHash().Size())
	session, err := new(handshake).newSession(suiteID, secret, secret)
	require.NoError(t, err)
	return session
}

// pausingReader fails with iotest.ErrTimeout before each read, of which each has the next of sizes.
type pausingReader struct {
	data      []byte
	sizes     []int
	readCount int
}

func (r *pausingReader) Read(buffer []byte) (int, error) {
	if r.readCount++; r.readCount%2 == 1 {
		return 0, iotest.ErrTimeout
	}
	if len(r.data) == 0 {
		return 0, io.EOF
	}
	count := copy(buffer, r.data[:min(len(r.data), r.sizes[r.readCount/2%len(r.sizes)])])
	r.data = r.data[count:]
	return count, nil
}

func TestOpenerResumesAtAnyByte(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		session := newLoopedSession(t, rapid.SampledFrom(slices.Sorted(maps.Keys(cipherSuites))).Draw(t, "suite"))
		sizes := rapid.SliceOfN(rapid.IntRange(1, 70_000), 1, 5)
		source := &pausingReader{sizes: append(sizes.Draw(t, "read sizes"), 1000)}
		var expected, actual []byte
		for i, size := range sizes.Draw(t, "write sizes") {
			data := bytes.Repeat([]byte{byte(i)}, size)
			expected = append(expected, data...)
			source.data, _ = session.Sealer.AppendRecords(source.data, data)
		}
		buffer := make([]byte, rapid.IntRange(100, 70_000).Draw(t, "buffer size"))
		var err error
		for err == nil || errors.Is(err, iotest.ErrTimeout) {
			var count int
			count, err = session.Opener.ReadData(source, buffer)
			actual = append(actual, buffer[:count]...)
		}
		require.Equal(t, io.EOF, err)
		require.True(t, bytes.Equal(expected, actual))
	})
}

func TestOpenerDeliversNothingFromAChangedRecordOn(t *testing.T) {
	var records [][]byte
	sealer := &newLoopedSession(t, tls.TLS_AES_128_GCM_SHA256).Sealer
	for _, text := range []string{"first", "second", "third"} {
		records = append(records, sealer.appendRecord(nil, typeApplicationData, []byte(text)))
	}
	inputs := [][]byte{
		slices.Concat(records[0], records[0], records[1]),
		slices.Concat(records[0], records[2], records[1]),
		slices.Concat(records[0], records[1][:10]),
	}
	for bit := range 8 * len(records[1]) {
		changed := slices.Clone(records[1])
		changed[bit/8] ^= 1 << (bit % 8)
		inputs = append(inputs, slices.Concat(records[0], changed, records[2]))
	}
	for _, input := range inputs {
		reader := sessionReader{newLoopedSession(t, tls.TLS_AES_128_GCM_SHA256), bytes.NewReader(input)}
		actual, err := io.ReadAll(reader)
		require.Error(t, err, hex.EncodeToString(input))
		require.Equal(t, "first", string(actual))
		count, err := reader.Read(make([]byte, 10))
		require.Error(t, err)
		require.Zero(t, count)
	}
}

func TestOpenerChecksAuthenticRecords(t *testing.T) {
	const handshakeType, dataType = "\x16", "\x17"
	for name, test := range map[string]struct {
		plaintexts    []string
		expectedError string
	}{
		"padding":                {[]string{dataType + "\x00\x00"}, ""},
		"ticket in two records":  {[]string{"\x04\x00" + handshakeType, "\x00\x02ab" + handshakeType}, ""},
		"data inside a ticket":   {[]string{"\x04\x00" + handshakeType}, "unexpected record of content type 23"},
		"oversized ticket":       {[]string{"\x04\x01\x00\x01" + handshakeType}, "type 4 with 65537 bytes"},
		"bytes after an update":  {[]string{"\x18\x00\x00\x01\x00\x04" + handshakeType}, "message of type 24"},
		"invalid update":         {[]string{"\x18\x00\x00\x01\x02" + handshakeType}, "message of type 24"},
		"certificate request":    {[]string{"\x0d\x00\x00\x00" + handshakeType}, "message of type 13"},
		"empty handshake record": {[]string{handshakeType}, "content type 22"},
		"change of cipher":       {[]string{"\x01\x14"}, "content type 20"},
		"only padding":           {[]string{"\x00"}, "0 bytes without"},
		"oversized content":      {[]string{string(make([]byte, maxContentSize+1)) + dataType}, "16386 with padding"},
		"too many empty records": {slices.Repeat([]string{dataType}, maxUselessRecordCount+1), "carry no data"},
		"the most empty records": {slices.Repeat([]string{dataType}, maxUselessRecordCount), ""},
	} {
		session := newLoopedSession(t, tls.TLS_AES_128_GCM_SHA256)
		var records []byte
		for _, plaintext := range append(test.plaintexts, "data"+dataType) {
			lastIndex := len(plaintext) - 1
			records = session.Sealer.appendRecord(records, plaintext[lastIndex], []byte(plaintext[:lastIndex]))
		}
		actual, err := io.ReadAll(sessionReader{session, bytes.NewReader(records)})
		if test.expectedError == "" {
			assert.NoError(t, err, name)
			assert.Equal(t, "data", string(actual), name)
		} else {
			assert.ErrorContains(t, err, test.expectedError, name)
			assert.Empty(t, actual, name)
		}
	}
}

func TestSealerReplacesItsKeyAtTheLimitOfRecords(t *testing.T) {
	session := newLoopedSession(t, tls.TLS_AES_128_GCM_SHA256)
	session.Sealer.key.sequence, session.Opener.key.sequence = maxRecordsPerKey-1, maxRecordsPerKey-1
	firstSecret, expected := session.Sealer.key.secret, make([]byte, 2*maxContentSize)
	records, err := session.Sealer.AppendRecords(nil, expected)
	require.NoError(t, err)
	require.NotEqual(t, firstSecret, session.Sealer.key.secret)
	require.EqualValues(t, 1, session.Sealer.key.sequence)
	actual, err := io.ReadAll(sessionReader{session, bytes.NewReader(records)})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
