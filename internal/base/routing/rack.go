package routing

import (
	"cmp"
	"regexp"
	"strings"
)

var rackTokenPattern = regexp.MustCompile(`[a-z]+|[0-9]+`)

// NormalizeRack returns the failure domain that a rack name denotes. Names that
// differ only in case, separators or leading zeros, such as rack-1, Rack_01 and
// rack1, denote the same one: counting them separately could put a majority in one rack.
func NormalizeRack(name string) string {
	tokens := rackTokenPattern.FindAllString(strings.ToLower(name), -1)
	for i, token := range tokens {
		if token[0] <= '9' {
			tokens[i] = cmp.Or(strings.TrimLeft(token, "0"), "0") + "-"
		}
	}
	return strings.TrimSuffix(strings.Join(tokens, ""), "-")
}

// IsSameRack reports whether two rack names denote one failure domain.
func IsSameRack(first, second string) bool { return NormalizeRack(first) == NormalizeRack(second) }
