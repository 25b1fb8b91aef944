package shell

import (
	"math/rand/v2"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/shell/shelltest"
)

func TestShellReturnsQuotedWordsUnchanged(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		words := []string{"", "\xff'"}
		for range 100 {
			words = append(words, shelltest.GenerateKey(random))
		}
		commandLine := "cellindex " + QuoteWords(words...)
		require.False(t, strings.ContainsFunc(commandLine, func(r rune) bool { return !unicode.IsPrint(r) }))
		require.Equal(t, words, shelltest.ReadArguments(t, "bash", commandLine))

		// sh may lack $'...', but must still execute nothing, and find the same number of words.
		actual := shelltest.ReadArguments(t, "sh", commandLine)
		require.Len(t, actual, len(words))
		for i, word := range words {
			if !strings.HasPrefix(QuoteWord(word), "$") {
				require.Equal(t, word, actual[i])
			}
		}
	}
}

func TestFormatCommandPinsTheRegionAndSeparatesOperandsFromFlags(t *testing.T) {
	assert.Equal(t, "cellindex bucket restore acme/photos --confirm --region-id r1",
		FormatCommand("r1", "bucket restore", []string{"acme/photos"}, "--confirm"))
	assert.Equal(t, "cellindex bucket restore --confirm --region-id r1 -- '--endpoints=a b/photos'",
		FormatCommand("r1", "bucket restore", []string{"--endpoints=a b/photos"}, "--confirm"))
}
