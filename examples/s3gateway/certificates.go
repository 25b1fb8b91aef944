package main

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// newTLSLoader returns a client.Config.GetTLS that reads directory for each connection, so that certificates and
// authorities rotate without a restart. Half-replaced files leave the previous ones in use.
func newTLSLoader(directory string) (func() *tls.Config, error) {
	if directory == "" {
		return nil, nil
	}
	current, err := loadTLSConfig(directory)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	return func() *tls.Config {
		mutex.Lock()
		defer mutex.Unlock()
		if loaded, err := loadTLSConfig(directory); err != nil {
			slog.Warn("keeping previous certificates", "directory", directory, "error", err)
		} else {
			current = loaded
		}
		return current
	}, nil
}

func loadTLSConfig(directory string) (*tls.Config, error) {
	certificate, certificateErr := tls.LoadX509KeyPair(
		filepath.Join(directory, "tls.crt"),
		filepath.Join(directory, "tls.key"),
	)
	authority, authorityErr := os.ReadFile(filepath.Join(directory, "ca.crt"))
	if err := errors.Join(certificateErr, authorityErr); err != nil {
		return nil, err
	}
	if slices.Contains(authority, 0) {
		return nil, fmt.Errorf("ca.crt in %s has NUL bytes, as UTF-16 does, expected PEM in ASCII or UTF-8", directory)
	}
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: x509.NewCertPool()}
	// Package pem silently skips a block that follows a byte order mark, or a file without a final newline.
	separated := strings.ReplaceAll(strings.ReplaceAll(string(authority), "\ufeff", "\n"),
		"----------BEGIN", "-----\n-----BEGIN")
	if !config.RootCAs.AppendCertsFromPEM([]byte(separated)) {
		return nil, fmt.Errorf("ca.crt in %s has no PEM certificate", directory)
	}
	return config, nil
}
