package operations

import (
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

var markdownLinkPattern = regexp.MustCompile(`\]\(([^) ]+)\)`)

func TestReleaseHasTheAPIDefinitionAndNoDeadLink(t *testing.T) {
	directory := t.TempDir()
	output, err := exec.Command("make", "-C", "../..", "dist-files", "DIST="+directory, "RELEASE=test").CombinedOutput()
	require.NoError(t, err, "%s", output)

	require.FileExists(t, filepath.Join(directory, "test/api/cellindex/v1/index.proto"))
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) == ".md" {
			checkRelativeLinks(t, path)
		}
		return err
	}))
}

func checkRelativeLinks(t *testing.T, pagePath string) {
	page, err := os.ReadFile(pagePath)
	require.NoError(t, err)
	for _, match := range markdownLinkPattern.FindAllStringSubmatch(string(page), -1) {
		target, err := url.Parse(match[1])
		require.NoError(t, err)
		if target.IsAbs() {
			continue
		}
		if _, err := os.Stat(filepath.Join(filepath.Dir(pagePath), target.Path)); err != nil {
			t.Errorf("%s links to %s, which does not exist or is not in the Makefile's RELEASE_FILES", pagePath, target)
		}
	}
}
