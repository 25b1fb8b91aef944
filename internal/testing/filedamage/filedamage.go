// Package filedamage damages files for tests.
package filedamage

import "os"

// ByName holds each kind of damage.
var ByName = map[string]func(path string) error{"deleted": os.Remove, "truncated": Truncate, "flipped bit": FlipBit}

// Truncate keeps the first byte of a file.
func Truncate(path string) error { return os.Truncate(path, 1) }

// FlipBit inverts one bit in the middle of a file that is not empty. A second call undoes the first.
func FlipBit(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content[len(content)/2] ^= 1
	return os.WriteFile(path, content, 0o600)
}
