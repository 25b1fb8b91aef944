package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewConnectionsUseRotatedCertificates(t *testing.T) {
	h := newHarness(t)
	directory := h.getPath("certs")
	replaceCertificates := func(name string) {
		require.NoError(t, os.RemoveAll(directory))
		h.runCLI("cert", "create-ca", h.getPath(name))
		h.runCLI("cert", "issue", directory, "--ca-dir", h.getPath(name), "--role", "frontend", "--name", name)
	}
	replaceCertificates("first")
	getTLS := requireResult(newTLSLoader(directory))(t)
	first := getTLS()

	replaceCertificates("second")
	second := getTLS()
	require.Equal(t, "second", second.Certificates[0].Leaf.Subject.CommonName)
	require.False(t, second.RootCAs.Equal(first.RootCAs))

	require.NoError(t, os.Truncate(filepath.Join(directory, "tls.key"), 0))
	require.Same(t, second, getTLS())
}

func TestAppendedAuthorityIsTrustedHoweverItsFileWasSaved(t *testing.T) {
	h := newHarness(t)
	directory := h.getPath("certs")
	for _, name := range []string{"first", "second"} {
		h.runCLI("cert", "create-ca", h.getPath(name))
		h.runCLI("cert", "issue", directory, "--ca-dir", h.getPath(name), "--role", "frontend", "--name", name)
	}
	expected, path := requireResult(loadTLSConfig(directory))(t), filepath.Join(directory, "ca.crt")
	bundle := string(requireResult(os.ReadFile(path))(t))
	for _, separator := range []string{"\n\ufeff", ""} {
		saved := strings.ReplaceAll(bundle, "\n-----BEGIN", separator+"-----BEGIN")
		require.NotEqual(t, bundle, saved)
		require.NoError(t, os.WriteFile(path, []byte(saved), 0o600))
		require.True(t, expected.RootCAs.Equal(requireResult(loadTLSConfig(directory))(t).RootCAs))
	}
	require.NoError(t, os.WriteFile(path, []byte(bundle+"\xff\xfe-\x00"), 0o600))
	_, err := loadTLSConfig(directory)
	require.ErrorContains(t, err, "UTF-16")
}
