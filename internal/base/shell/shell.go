// Package shell formats the commands and arguments that an operator pastes into a shell.
package shell

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// literalWordPattern matches the words in which no shell interprets any character. zsh expands a leading "=".
var literalWordPattern = regexp.MustCompile(`^[\w./:@+,-][\w./:@+,=-]*$`)

// FormatCommand returns a command line of cellindex that only the region regionID accepts. name is the
// subcommand, such as "bucket restore". Each element of operands and flags becomes exactly one argument.
//
// A message must end with the result, and must not put it between quotes, which would cancel those inside it.
func FormatCommand(regionID, name string, operands []string, flags ...string) string {
	if regionID != "" {
		flags = append(slices.Clip(flags), "--region-id", regionID)
	}
	arguments := slices.Concat(operands, flags)
	if slices.ContainsFunc(operands, func(operand string) bool { return strings.HasPrefix(operand, "-") }) {
		arguments = slices.Concat(flags, []string{"--"}, operands)
	}
	return QuoteWords(slices.Concat([]string{"cellindex"}, strings.Fields(name), arguments)...)
}

// QuoteWords quotes each of words, and separates them by spaces.
func QuoteWords(words ...string) string {
	quoted := make([]string, len(words))
	for i, word := range words {
		quoted[i] = QuoteWord(word)
	}
	return strings.Join(quoted, " ")
}

// QuoteWord returns printable text that a shell reads as the one argument word.
//
// A word with unprintable characters needs the $'...' of POSIX.1-2024, as in bash and zsh. An older shell
// reads that as other text, but executes none of it. No program can receive an argument with a zero byte.
func QuoteWord(word string) string {
	switch {
	case literalWordPattern.MatchString(word):
		return word
	case utf8.ValidString(word) && !strings.ContainsFunc(word, func(r rune) bool { return !unicode.IsPrint(r) }):
		return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
	}
	var escaped strings.Builder
	for _, character := range []byte(word) {
		if character < ' ' || character > '~' || character == '\'' || character == '\\' {
			fmt.Fprintf(&escaped, `\%03o`, character)
		} else {
			escaped.WriteByte(character)
		}
	}
	return "$'" + escaped.String() + "'"
}
