package structure

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// findMatchesByFile returns the first group of each match of pattern in the files whose path matches pathPattern.
func findMatchesByFile(t *testing.T, pathPattern, pattern string) map[string][]string {
	const root = "../.."
	pathExpression, expression := regexp.MustCompile(pathPattern), regexp.MustCompile(pattern)
	matchesByFile := map[string][]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (path == "dist" || (path != "." && strings.HasPrefix(path, "."))):
			return fs.SkipDir
		case !pathExpression.MatchString(path):
			return nil
		}
		content, err := os.ReadFile(filepath.Join(root, path))
		for _, match := range expression.FindAllStringSubmatch(string(content), -1) {
			matchesByFile[path] = append(matchesByFile[path], match[1])
		}
		return err
	}))
	require.NotEmpty(t, matchesByFile, "matches of %s in %s", pattern, pathPattern)
	return matchesByFile
}

// test/operations checks the manual's links, and internal/cli its commands and flags.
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
		for page, names := range findMatchesByFile(t, `^(README|docs/.*)\.md$`, kind.reference) {
			for _, name := range names {
				assert.True(t, isDefined[name], "%s names %s, which does not exist", page, name)
			}
		}
	}
}
