package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGeneratedCodeIsCurrent(t *testing.T) {
	const rootDirectory = "../../.."
	contentsByPath, err := generateFiles(rootDirectory)
	require.NoError(t, err)
	for path, expected := range contentsByPath {
		actual, err := os.ReadFile(filepath.Join(rootDirectory, path))
		require.NoError(t, err)
		require.Equal(t, string(expected), string(actual), "%s is out of date: run 'make generate'", path)
	}
}
