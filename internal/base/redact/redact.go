// Package redact removes credentials from text that is about to be logged or shown.
package redact

import (
	"regexp"
	"strings"
)

// The patterns also match in URLs that do not parse, as when a password has a slash.
var (
	delimiterDecoder = strings.NewReplacer("%3A", ":", "%3a", ":", "%2F", "/", "%2f", "/", "%40", "@")
	userInfoPattern  = regexp.MustCompile(`(://)[^/?@:]*(:.*)?@|^[^/:]*:[^/].*@`)
	parameterPattern = regexp.MustCompile(`[?&;#]([^?&;#=]*)=[^?&]*`)
)

// URL masks the user information of a backup URL and of its endpoint, and the value of each
// parameter other than endpoint and region. It returns a URL that has neither unchanged.
func URL(location string) string {
	decoded := delimiterDecoder.Replace(location)
	masked := userInfoPattern.ReplaceAllString(decoded, "${1}REDACTED@")
	masked = parameterPattern.ReplaceAllStringFunc(masked, func(parameter string) string {
		prefix, value, _ := strings.Cut(parameter, "=")
		hasUserInfo := strings.Contains(strings.Replace(value, "://REDACTED@", "", 1), "@")
		if name := prefix[1:]; (name == "endpoint" || name == "region") && !hasUserInfo {
			return parameter
		}
		return prefix + "=REDACTED"
	})
	if masked == decoded {
		return location
	}
	return masked
}
