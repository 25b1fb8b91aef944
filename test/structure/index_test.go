package structure

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The tests of package index check the writes that they execute. This one also covers code that none reaches.
func TestOnlyTheirOwnersWriteVersionsAndSettings(t *testing.T) {
	paths, err := filepath.Glob("../../internal/cell/index/*.go")
	require.NoError(t, err)
	for pattern, expectedFiles := range map[string][]string{
		`\.encodeEntryKey\(`: {"class_count.go", "import_encoder.go", "version_change.go"},
		`\.discardVersion\(`: {"version_change.go"},

		`\.countEntry(InClass)?\(`: {"class_usage.go", "import_encoder.go", "recount.go", "version_change.go"},

		// Any other change of a counter needs addUsage, which a split relies on.
		`\.usage(\.\w+)*(\+\+|--| [+-]?= |\.add\(|\.subtract\()`: {
			"bucket_fields.go", "bucket_record.go", "class_count.go", "delete_bucket.go", "garbage_transfer.go",
			"import_record.go", "migration.go", "prefetch.go", "repair.go", "restore.go", "split.go",
		},

		`(?i)(set|delete)\((b\.)?encode(Transient)?(Current|History)Key\(`: {"version_change.go"},

		`configurationLayout\.`: {"configuration.go"},
		`\.(versioning|hasObjectLock|defaultRetention|documentRevision)\b[\w., ]* = [^=]`: {
			"bucket_fields.go", "bucket_record.go", "configuration.go", "restore.go", "row_requirements.go",
		},
	} {
		var actualFiles []string
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			if !strings.HasSuffix(path, "_test.go") && regexp.MustCompile(pattern).Match(content) {
				actualFiles = append(actualFiles, filepath.Base(path))
			}
		}
		assert.Equal(t, expectedFiles, actualFiles, "files that match %s", pattern)
	}
}
