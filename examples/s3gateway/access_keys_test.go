package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommentsOfTheCredentialsFileAreNoKeys(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	content := "# account acme\n#OLD leaked acme\n  #OLDER leaked acme\nNEW #secret acme\n"
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	keys, err := loadAccessKeys(path)
	require.NoError(t, err)
	require.Equal(t, map[string]accessKey{"NEW": {secret: "#secret", account: "acme"}}, keys.byID)
}
