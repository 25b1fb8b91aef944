package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// reloadInterval is the minimum time between two reads of a certificate directory.
const reloadInterval = time.Second

// Credentials are the TLS files of one process. New connections use the files'
// current content, so certificates and authorities rotate without a restart.
//
// A nil *Credentials means plaintext: its methods return a nil *tls.Config.
type Credentials struct {
	directory string
	current   atomic.Pointer[tlsFiles]

	reloadMutex sync.Mutex
	reloadedAt  time.Time
	// lastFailure keeps the periodic checks of connections from repeating a warning.
	lastFailure string
}

type tlsFiles struct {
	certificate     *tls.Certificate
	authorities     *x509.CertPool
	authorityExpiry time.Time
}

// LoadCredentials reads ca.crt, tls.crt and tls.key from directory. It returns
// nil if directory is empty.
func LoadCredentials(directory string) (*Credentials, error) {
	if directory == "" {
		return nil, nil
	}
	files, err := readTLSFiles(directory)
	if err != nil {
		return nil, fmt.Errorf("load certificates from %s: %w", directory, err)
	}
	credentials := &Credentials{directory: directory, reloadedAt: time.Now()}
	credentials.current.Store(files)
	return credentials, nil
}

func readTLSFiles(directory string) (*tlsFiles, error) {
	pair, err := loadKeyPair(directory, certificateFile, privateKeyFile)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.PrivateKey)
	if err != nil {
		return nil, err
	}
	authoritiesPEM, err := readPEM(filepath.Join(directory, authorityCertificateFile))
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authoritiesPEM) {
		return nil, fmt.Errorf("%s contains no PEM certificate", authorityCertificateFile)
	}
	return &tlsFiles{&certificate, authorities, findAuthorityExpiry(authoritiesPEM, certificate.Leaf)}, nil
}

// loadFiles returns the newest valid files. A half-replaced or damaged
// directory leaves the previous ones in use, and only one caller waits for the disk.
func (c *Credentials) loadFiles() *tlsFiles {
	if !c.reloadMutex.TryLock() {
		return c.current.Load()
	}
	defer c.reloadMutex.Unlock()
	if time.Since(c.reloadedAt) >= reloadInterval {
		c.reloadedAt = time.Now()
		if files, err := readTLSFiles(c.directory); err == nil {
			c.current.Store(files)
			c.lastFailure = ""
		} else if err.Error() != c.lastFailure {
			c.lastFailure = err.Error()
			slog.Warn("keeping previous certificates", "directory", c.directory, "error", err)
		}
	}
	return c.current.Load()
}

// ExpiresAt returns the end of the certificate's validity. c must not be nil.
func (c *Credentials) ExpiresAt() time.Time { return c.loadFiles().certificate.Leaf.NotAfter }

// ServerConfig returns a configuration that requires a client certificate and
// offers the given ALPN protocols.
func (c *Credentials) ServerConfig(protocols ...string) *tls.Config {
	return c.newServerConfig(tls.RequireAndVerifyClientCert, protocols)
}

// HTTPServerConfig is like ServerConfig, but also admits callers without a
// certificate, such as health probes. They get the zero Identity. It prefers HTTP/1.1 to otherProtocols.
func (c *Credentials) HTTPServerConfig(otherProtocols ...string) *tls.Config {
	return c.newServerConfig(tls.VerifyClientCertIfGiven, append([]string{"http/1.1"}, otherProtocols...))
}

func (c *Credentials) newServerConfig(clientAuth tls.ClientAuthType, protocols []string) *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		NextProtos: protocols,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			files := c.loadFiles()
			return &tls.Config{
				MinVersion:                  tls.VersionTLS13,
				NextProtos:                  protocols,
				Certificates:                []tls.Certificate{*files.certificate},
				ClientAuth:                  clientAuth,
				ClientCAs:                   files.authorities,
				SessionTicketsDisabled:      true,
				DynamicRecordSizingDisabled: true,
			}, nil
		},
	}
}

// ClientConfig returns a configuration for outgoing connections. It always
// presents the current certificate, and trusts the authorities as of this
// call, so a long-running process calls it for each connection.
func (c *Credentials) ClientConfig() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		RootCAs:                     c.loadFiles().authorities,
		DynamicRecordSizingDisabled: true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return c.loadFiles().certificate, nil
		},
	}
}

// CheckListenAddress returns an error if listening on address would expose a
// plaintext port to other machines.
func (c *Credentials) CheckListenAddress(address string) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("listen address is %q, expected HOST:PORT", address)
	}
	if parsed, _ := netip.ParseAddr(host); c != nil || host == "localhost" || parsed.IsLoopback() {
		return nil
	}
	return fmt.Errorf(
		"refusing to listen on non-loopback address %q without TLS: set --certs-dir, "+
			"or --insecure on a trusted network",
		address,
	)
}
