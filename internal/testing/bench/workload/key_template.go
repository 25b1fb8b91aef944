package workload

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

var tokenPattern = regexp.MustCompile(`\{[^}]*\}?|[^{]+`)

// keyFields are the values that a key template can refer to.
type keyFields struct {
	group, directory, index uint64
	random                  hashStream
}

type appendTokenFunc func(key []byte, fields keyFields) []byte

// keyTemplate renders object keys.
type keyTemplate struct {
	tokens []appendTokenFunc
	// groupTokenCount and directoryTokenCount are the numbers of leading tokens
	// that all keys of a group, or of a directory, have in common.
	groupTokenCount, directoryTokenCount int
	// isUnique is set if different objects get different keys.
	isUnique bool
}

func parseKeyTemplate(text string) (*keyTemplate, error) {
	template := &keyTemplate{}
	for i, token := range tokenPattern.FindAllString(text, -1) {
		appendToken := template.parseToken(token)
		if appendToken == nil {
			return nil, fmt.Errorf("key_template has %s, "+
				"expected {group}, {directory}, {index}, {hex:1} to {hex:1024} or {choice:A|B}", token)
		}
		template.tokens = append(template.tokens, appendToken)
		isSharedByGroup := token[0] != '{' || token == "{group}"
		if isSharedByGroup && template.groupTokenCount == i {
			template.groupTokenCount++
		}
		if (isSharedByGroup || token == "{directory}") && template.directoryTokenCount == i {
			template.directoryTokenCount++
		}
	}
	if !template.isUnique {
		return nil, fmt.Errorf("key_template is %q, expected it to contain {index} or {hex:N} with N at least 16", text)
	}
	return template, nil
}

// parseToken returns nil for an invalid token.
func (t *keyTemplate) parseToken(token string) appendTokenFunc {
	if token[0] != '{' {
		return func(key []byte, _ keyFields) []byte { return append(key, token...) }
	}
	body, isClosed := strings.CutSuffix(token[1:], "}")
	name, argument, _ := strings.Cut(body, ":")
	digitCount, _ := strconv.Atoi(argument)
	switch {
	case !isClosed:
	case body == "group":
		return func(key []byte, fields keyFields) []byte { return appendDecimal(key, fields.group, 6) }
	case body == "directory":
		return func(key []byte, fields keyFields) []byte { return appendDecimal(key, fields.directory, 4) }
	case body == "index":
		t.isUnique = true
		return func(key []byte, fields keyFields) []byte { return appendDecimal(key, fields.index, 20) }
	case name == "hex" && digitCount >= 1 && digitCount <= 1024:
		t.isUnique = t.isUnique || digitCount >= 16
		return func(key []byte, fields keyFields) []byte { return fields.random.appendHex(key, digitCount) }
	case name == "choice":
		choices := strings.Split(argument, "|")
		return func(key []byte, fields keyFields) []byte {
			return append(key, choices[fields.random.next()%uint64(len(choices))]...)
		}
	}
	return nil
}

func (t *keyTemplate) hasDirectories() bool { return t.directoryTokenCount > t.groupTokenCount }

// appendPrefix renders the first tokenCount tokens.
func (t *keyTemplate) appendPrefix(key []byte, fields keyFields, tokenCount int) []byte {
	for _, appendToken := range t.tokens[:tokenCount] {
		key = appendToken(key, fields)
		fields.random++
	}
	return key
}

func appendDecimal(key []byte, value uint64, width int) []byte {
	key = append(key, "00000000000000000000"[:width]...)
	for i := 1; i <= width && value > 0; i++ {
		key[len(key)-i] += byte(value % 10)
		value /= 10
	}
	return key
}
