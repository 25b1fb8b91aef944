package cli

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// nameHeading matches the heading of a column of node names.
var nameHeading = regexp.MustCompile(`(?i)^((node|host)([ _-]?name)?|name)s?$`)

// parseNodeList returns the nodes that text names. It is a list of names, or a
// table whose header, which may follow a title, has a nameHeading. # starts a
// comment. Any other word is an error, so that no node is selected by accident.
func parseNodeList(text string, isNode func(name string) bool) (nodes []string, err error) {
	readNames := splitNames
	lines := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n")
	for lineIndex, line := range lines {
		line, _, _ = strings.Cut(line, "#")
		if column, heading := findNameColumn(line); heading != "" && !isNode(heading) {
			if readNames = column.readNames; len(nodes) == 0 {
				err = nil
			}
			continue
		}
		for _, name := range readNames(line) {
			if isNode(name) {
				nodes = append(nodes, name)
			} else {
				err = cmp.Or(err, fmt.Errorf(`line %d: the region has no node %q; expected only node names, or a table with a column "name"`, lineIndex+1, name))
			}
		}
	}
	return nodes, err
}

// splitNames splits at separators and quotes, none of which can occur in a name.
func splitNames(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,;"'`, r) })
}

type nameColumn struct {
	delimiter rune
	index     int
}

// findNameColumn returns an empty heading unless line is a header.
func findNameColumn(line string) (column nameColumn, heading string) {
	for _, delimiter := range ",;\t|" {
		fields := splitRow(line, delimiter)
		if index := slices.IndexFunc(fields, nameHeading.MatchString); index >= 0 {
			return nameColumn{delimiter, index}, fields[index]
		}
	}
	return nameColumn{}, ""
}

// readNames returns every word of a row that is too short, so that it is not skipped silently.
func (c nameColumn) readNames(line string) []string {
	if fields := splitRow(line, c.delimiter); c.index < len(fields) {
		return splitNames(fields[c.index])
	}
	return splitNames(line)
}

func splitRow(line string, delimiter rune) []string {
	reader := csv.NewReader(strings.NewReader(line))
	reader.Comma, reader.LazyQuotes = delimiter, true
	fields, _ := reader.Read() // With LazyQuotes, only an empty line fails.
	for i, field := range fields {
		fields[i] = strings.TrimSpace(field)
	}
	return fields
}
