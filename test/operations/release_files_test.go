package operations

import (
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	markdownLinkPattern    = regexp.MustCompile(`\]\(([^) ]+)\)`)
	markdownHeadingPattern = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern     = regexp.MustCompile(`[^\w -]`)
)

// copyReleaseFiles returns a directory with all files of the tarball but the binary.
func copyReleaseFiles(t *testing.T) string {
	directory := t.TempDir()
	output, err := exec.Command("make", "-C", "../..", "dist-files", "DIST="+directory, "RELEASE=test").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(directory, "test")
}

func TestGatewayBuildsFromTheRelease(t *testing.T) {
	gatewayDirectory := filepath.Join(copyReleaseFiles(t), "examples/s3gateway")
	output, err := exec.Command("go", "-C", gatewayDirectory, "build", "-o", os.DevNull).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestReleaseHasTheAPIDefinitionAndNoDeadLink(t *testing.T) {
	directory := copyReleaseFiles(t)
	require.FileExists(t, filepath.Join(directory, "api/cellindex/v1/index.proto"))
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
		targetPath := pagePath
		if target.Path != "" {
			targetPath = filepath.Join(filepath.Dir(pagePath), target.Path)
		}
		if _, err := os.Stat(targetPath); err != nil {
			t.Errorf("%s links to %s, which does not exist or is not in the Makefile's RELEASE_FILES", pagePath, target)
		} else if target.Fragment != "" && !slices.Contains(listHeadingAnchors(t, targetPath), target.Fragment) {
			t.Errorf("%s links to %s, but that page has no such heading", pagePath, target)
		}
	}
}

func listHeadingAnchors(t *testing.T, pagePath string) (anchors []string) {
	page, err := os.ReadFile(pagePath)
	require.NoError(t, err)
	for _, match := range markdownHeadingPattern.FindAllStringSubmatch(string(page), -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}
