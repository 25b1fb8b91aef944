package cli

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

// binaryLocationPrefix marks a location that is written in base64.
const binaryLocationPrefix = "base64:"

// locationValue is a flag that holds a location.
type locationValue []byte

func (l *locationValue) Type() string { return "location" }

func (l *locationValue) String() string { return formatLocation(*l) }

func (l *locationValue) Set(text string) (err error) {
	encoded, isBinary := strings.CutPrefix(text, binaryLocationPrefix)
	if !isBinary {
		*l = []byte(text)
		return nil
	}
	*l, err = base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return fmt.Errorf("expected standard base64 after %q", binaryLocationPrefix)
	}
	return nil
}

func formatLocation(location []byte) string {
	text := string(location)
	if utf8.ValidString(text) && escapeText(text) == text && !strings.HasPrefix(text, binaryLocationPrefix) {
		return text
	}
	return binaryLocationPrefix + base64.StdEncoding.EncodeToString(location)
}

// newOptionalIntegerSetter returns a flag function that stores a decimal integer in an optional field.
func newOptionalIntegerSetter(field **int64) func(string) error {
	return func(text string) error {
		value, err := strconv.ParseInt(text, 10, 64)
		if err != nil {
			return errors.New("expected a decimal integer")
		}
		*field = &value
		return nil
	}
}
