package security

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAuthorityExpiryIsThatOfTheIssuerDuringARotation(t *testing.T) {
	retired, err := CreateAuthority(time.Hour)
	require.NoError(t, err)
	issuer, err := CreateAuthority(48 * time.Hour)
	require.NoError(t, err)
	directory := t.TempDir()
	request := CertificateRequest{Identity: Identity{Name: "router", Role: RoleFrontend}, Validity: 2 * time.Hour}
	require.NoError(t, IssueToDirectory(directory, issuer, request))
	bundle := slices.Concat(retired.Certificate, issuer.Certificate)
	require.NoError(t, os.WriteFile(filepath.Join(directory, authorityCertificateFile), bundle, 0o600))

	credentials, err := LoadCredentials(directory)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(48*time.Hour), credentials.AuthorityExpiresAt(), 30*time.Minute)
}
