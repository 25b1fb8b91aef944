package security

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2/maybe"
)

// The files of a certificate directory and of an authority directory.
const (
	authorityCertificateFile = "ca.crt"
	authorityKeyFile         = "ca.key"
	certificateFile          = "tls.crt"
	privateKeyFile           = "tls.key"
)

// SaveAuthority writes authority to directory. It never replaces an existing
// authority, because that would invalidate every issued certificate.
func SaveAuthority(directory string, authority KeyPair) error {
	keyPath := filepath.Join(directory, authorityKeyFile)
	if _, err := os.Stat(keyPath); err == nil {
		return fmt.Errorf("create %s: %w", keyPath, fs.ErrExist)
	}
	return saveKeyPair(directory, authorityCertificateFile, authorityKeyFile, authority)
}

// LoadAuthority reads what SaveAuthority wrote.
func LoadAuthority(directory string) (KeyPair, error) {
	return loadKeyPair(directory, authorityCertificateFile, authorityKeyFile)
}

// IssueToDirectory issues a certificate and writes the files that
// LoadCredentials reads. It replaces an existing certificate, and keeps the
// authorities that directory already trusts.
func IssueToDirectory(directory string, authority KeyPair, request CertificateRequest) error {
	pair, err := IssueCertificate(authority, request)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	authoritiesPath := filepath.Join(directory, authorityCertificateFile)
	if err := addTrustedAuthority(authoritiesPath, authority.Certificate); err != nil {
		return err
	}
	return saveKeyPair(directory, certificateFile, privateKeyFile, pair)
}

// addTrustedAuthority adds certificate to the PEM file at path unless it is there.
// During a rotation, peers still present certificates of the file's other authorities.
func addTrustedAuthority(path string, certificate []byte) error {
	trusted, err := readPEM(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if bytes.Contains(trusted, certificate) {
		return nil
	}
	return maybe.WriteFile(path, slices.Concat(certificate, trusted), 0o644)
}

func saveKeyPair(directory, certificateName, keyName string, pair KeyPair) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return errors.Join(
		maybe.WriteFile(filepath.Join(directory, keyName), pair.PrivateKey, 0o600),
		maybe.WriteFile(filepath.Join(directory, certificateName), pair.Certificate, 0o644))
}

func loadKeyPair(directory, certificateName, keyName string) (KeyPair, error) {
	certificate, err := readPEM(filepath.Join(directory, certificateName))
	if err != nil {
		return KeyPair{}, err
	}
	key, err := readPEM(filepath.Join(directory, keyName))
	return KeyPair{Certificate: certificate, PrivateKey: key}, err
}

// blockSeparator starts each PEM block of concatenated files on its own line. Package pem silently skips
// a block that follows a byte order mark, or a file without a final newline.
var blockSeparator = strings.NewReplacer("\ufeff", "\n", "----------BEGIN", "-----\n-----BEGIN")

func readPEM(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if slices.Contains(content, 0) {
		return nil, fmt.Errorf("%s has NUL bytes, as UTF-16 does, expected PEM in ASCII or UTF-8", path)
	}
	return []byte(blockSeparator.Replace(string(content))), err
}
