package cli

import (
	"bytes"
	"fmt"
	"io"
	"unicode"
	"unicode/utf8"
)

// terminalWriter escapes the characters by which users' text could control a terminal or reorder a line. Its
// escapes are valid in a JSON string. It keeps line breaks, so a field of a line also needs escapeText.
// Each Write must consist of whole characters.
type terminalWriter struct{ output io.Writer }

func isTerminalControl(r rune) bool {
	if r < utf8.RuneSelf {
		return (r < ' ' && r != '\n' && r != '\t') || r == '\x7f'
	}
	return unicode.IsControl(r) || unicode.Is(unicode.Bidi_Control, r)
}

func (w terminalWriter) Write(text []byte) (int, error) {
	if utf8.Valid(text) && !bytes.ContainsFunc(text, isTerminalControl) {
		return w.output.Write(text)
	}
	var escaped []byte
	for _, r := range string(text) { // An invalid byte becomes U+FFFD.
		if isTerminalControl(r) {
			escaped = fmt.Appendf(escaped, `\u%04x`, r)
		} else {
			escaped = utf8.AppendRune(escaped, r)
		}
	}
	if _, err := w.output.Write(escaped); err != nil {
		return 0, err
	}
	return len(text), nil
}
