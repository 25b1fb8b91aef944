package routing

import "unicode/utf8"

// FindNextBoundary returns the lowest object key above the valid key, or "" if there is none.
func FindNextBoundary(key string) string {
	if next := key + "\x00"; CheckBoundary(next) == nil {
		return next
	}
	for key != "" {
		const firstSurrogate, afterSurrogates = 0xd800, 0xe000
		last, size := utf8.DecodeLastRuneInString(key)
		if key, last = key[:len(key)-size], last+1; last == firstSurrogate {
			last = afterSurrogates
		}
		if next := key + string(last); last <= utf8.MaxRune && CheckBoundary(next) == nil {
			return next
		}
	}
	return ""
}
