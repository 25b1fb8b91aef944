// Package mutation tests the tests. Each mutant in testdata breaks one safety rule,
// and names the check that must then fail. See docs/contributing/development.md.
package mutation

import (
	"go/build"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/textfile"
	"github.com/vokara/cellindex/internal/testing/verify/check"
)

const repositoryRoot = "../.."

// mutant is one planted bug. It has either Tests or Verify.
type mutant struct {
	// Original occurs once in the non-test files of the directory Package. Any
	// white space in it matches any other, so a mutant outlives reformatting.
	Package     string `yaml:"package"`
	Original    string `yaml:"original"`
	Replacement string `yaml:"replacement"`

	// Tests is the -run pattern of the tests that must fail. TestPackage defaults to Package.
	Tests       string `yaml:"tests"`
	TestPackage string `yaml:"test_package"`
	// UsesProcesses gives the tests a mutated cellindex executable too.
	UsesProcesses bool `yaml:"uses_processes"`

	// Verify holds the flags with which "cellindex verify" must report Violation.
	Verify    string          `yaml:"verify"`
	Violation check.Guarantee `yaml:"violation"`
}

// runForEachMutant runs test in a parallel subtest called FILE/MUTANT.
func runForEachMutant(t *testing.T, test func(*testing.T, mutant)) {
	paths, err := filepath.Glob("testdata/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		var mutants map[string]mutant
		require.NoError(t, textfile.DecodeYAML(path, &mutants))
		for name, m := range mutants {
			t.Run(strings.TrimSuffix(filepath.Base(path), ".yaml")+"/"+name, func(t *testing.T) {
				t.Parallel()
				test(t, m)
			})
		}
	}
}

// mutateSource returns the path and the mutated content of the file that has m.Original.
func (m mutant) mutateSource(t *testing.T) (mutatedPath string, content []byte) {
	pattern := regexp.MustCompile(strings.Join(strings.Fields(regexp.QuoteMeta(m.Original)), `\s+`))
	directory, err := filepath.Abs(filepath.Join(repositoryRoot, m.Package))
	require.NoError(t, err)
	sources, err := build.ImportDir(directory, 0)
	require.NoError(t, err)
	matchCount := 0
	for _, name := range sources.GoFiles {
		path := filepath.Join(directory, name)
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		if count := len(pattern.FindAllIndex(source, -1)); count > 0 {
			matchCount += count
			mutatedPath, content = path, pattern.ReplaceAllLiteral(source, []byte(m.Replacement))
		}
	}
	if matchCount != 1 {
		t.Fatalf("%s has %d occurrences of %q, expected 1: adapt the mutant in test/mutation/testdata to the new code",
			m.Package, matchCount, m.Original)
	}
	return mutatedPath, content
}

func TestEveryMutantApplies(t *testing.T) {
	runForEachMutant(t, func(t *testing.T, m mutant) {
		require.NotEqual(t, m.Tests == "", m.Verify == "", "expected either tests or verify")
		path, content := m.mutateSource(t)
		_, err := parser.ParseFile(token.NewFileSet(), path, content, 0)
		require.NoError(t, err)
	})
}
