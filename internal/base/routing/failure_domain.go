package routing

import (
	"cmp"
	"regexp"
	"strings"
)

var domainTokenPattern = regexp.MustCompile(`[a-z]+|[0-9]+`)

// NormalizeDomainName returns the failure domain that a rack or zone name denotes. Names
// that differ only in case, separators or leading zeros, such as rack-1, Rack_01 and
// rack1, denote the same one: counting them separately could put a majority in one rack.
func NormalizeDomainName(name string) string {
	tokens := domainTokenPattern.FindAllString(strings.ToLower(name), -1)
	for i, token := range tokens {
		if token[0] <= '9' {
			tokens[i] = cmp.Or(strings.TrimLeft(token, "0"), "0") + "-"
		}
	}
	return strings.TrimSuffix(strings.Join(tokens, ""), "-")
}

// IsSameDomain reports whether two rack names, or two zone names, denote one failure domain.
func IsSameDomain(first, second string) bool {
	return NormalizeDomainName(first) == NormalizeDomainName(second)
}
