package structure

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// Only shell.FormatCommand may give a printed command a variable part. The examples of the help are constant.
func TestNoMessageFormatsACommandItself(t *testing.T) {
	const variableCommand = `(?m)^(.*["' ]cellindex (?:[a-z-]+ )+(?:%[\[sqv]|" *\+ *[a-z]).*)$`
	for path, lines := range findMatchesByFile(t, `^(client|internal)/.*\.go$`, variableCommand) {
		for _, line := range lines {
			isExempt := strings.HasSuffix(path, "_test.go") || strings.Contains(line, "Example:")
			assert.True(t, isExempt, "%s: %s", path, line)
		}
	}
}
