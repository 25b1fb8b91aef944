package structure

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

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	repositoryRoot    = "../.."
	manualPathPattern = `^((examples/.*/)?README|docs/.*)\.md$`
)

var (
	markdownLinkPattern    = regexp.MustCompile(`\]\(([^) ]+)\)`)
	markdownHeadingPattern = regexp.MustCompile(`(?m)^#+ (.+)$`)
	codeBlockPattern       = regexp.MustCompile("(?ms)^ *```.*?```")
	punctuationPattern     = regexp.MustCompile(`[^\w -]`)
)

// findMatchesByFile returns the first group of each match of pattern in the files whose path matches pathPattern.
func findMatchesByFile(t *testing.T, pathPattern, pattern string) map[string][]string {
	pathExpression, expression := regexp.MustCompile(pathPattern), regexp.MustCompile(pattern)
	matchesByFile := map[string][]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(repositoryRoot), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (path == "dist" || (path != "." && strings.HasPrefix(path, "."))):
			return fs.SkipDir
		case !pathExpression.MatchString(path):
			return nil
		}
		content, err := os.ReadFile(filepath.Join(repositoryRoot, path))
		for _, match := range expression.FindAllStringSubmatch(string(content), -1) {
			matchesByFile[path] = append(matchesByFile[path], match[1])
		}
		return err
	}))
	require.NotEmpty(t, matchesByFile, "matches of %s in %s", pattern, pathPattern)
	return matchesByFile
}

// internal/cli checks the manual's commands and flags, because it alone has their definitions.
func TestManualNamesOnlyExistingTestsAndMakeTargets(t *testing.T) {
	const testName = `((?:Test|Benchmark|Fuzz)[A-Z]\w*)`
	for _, kind := range []struct{ sourcePath, definition, reference string }{
		{`_test\.go$`, `(?m)^func ` + testName, `\b` + testName},
		{`^Makefile$`, `(?m)^([a-z][\w -]*):`, "(?m)(?:^|`)make ([a-z][\\w-]*)(?:$|[ `])"},
	} {
		isDefined := map[string]bool{}
		for _, names := range findMatchesByFile(t, kind.sourcePath, kind.definition) {
			// A rule can have several targets.
			for name := range strings.FieldsSeq(strings.Join(names, " ")) {
				isDefined[name] = true
			}
		}
		for page, names := range findMatchesByFile(t, manualPathPattern, kind.reference) {
			for _, name := range names {
				assert.True(t, isDefined[name], "%s names %s, which does not exist", page, name)
			}
		}
	}
}

func TestEachKnownIssueHasAnExpectedFailureASectionAndALineInTheReadme(t *testing.T) {
	listNames := func(pathPattern, pattern string) (names []string) {
		for _, matches := range findMatchesByFile(t, pathPattern, pattern) {
			names = append(names, matches...)
		}
		slices.Sort(names)
		return slices.Compact(names)
	}
	sections := listNames(`^docs/reference/known-issues\.md$`, `(?m)^## (.+)$`)
	assert.Equal(t, sections, listNames(`_test\.go$`, `knownissue\.Expect\w+\(\s*[\w.]+,\s*"([^"]+)"`),
		"sections of docs/reference/known-issues.md (expected) and names of expected failures (actual)")
	assert.Equal(t, sections, listNames(`^README\.md$`, `known-issues\.md#([\w-]+)`),
		"sections of docs/reference/known-issues.md (expected) and links in README.md (actual)")
}

func TestManualAndCommentsNameOnlyExistingPaths(t *testing.T) {
	for pathPattern, reference := range map[string]string{
		manualPathPattern:    "`((?:api|benchmarks|client|cmd|deploy|examples|internal|scenarios|test)/[\\w./-]+)`",
		`\.(go|proto|yaml)$`: `\b((?:docs|journal)/[\w/-]+\.md)`,
	} {
		for source, paths := range findMatchesByFile(t, pathPattern, reference) {
			for _, path := range paths {
				_, err := os.Stat(filepath.Join(repositoryRoot, path))
				assert.NoError(t, err, "%s names %s", source, path)
			}
		}
	}
}

func TestReleaseHasTheAPIDefinitionAndNoDeadLink(t *testing.T) {
	directory := t.TempDir()
	output, err := exec.Command("make", "-C", repositoryRoot, "dist-files", "DIST="+directory, "RELEASE=test").
		CombinedOutput()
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
	prose := codeBlockPattern.ReplaceAllString(string(page), "")
	for _, match := range markdownHeadingPattern.FindAllStringSubmatch(prose, -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}
