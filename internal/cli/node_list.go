package cli

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

var (
	// nameHeading matches the heading of a column of node names.
	nameHeading    = regexp.MustCompile(`(?i)^((node|host)([ _-]?name)?|name)s?$`)
	commentPattern = regexp.MustCompile(`(^|[\s,;])#.*`)
	// ticketNumberPattern matches a field such as #123, which is not a comment.
	ticketNumberPattern = regexp.MustCompile(`^#[0-9]`)
)

// nodeListParser reads a list of names, or a table whose header, which may follow
// a title, has a nameHeading. Anything ambiguous is an error, so that no node is
// selected or omitted by accident.
type nodeListParser struct {
	isNode func(name string) bool
	// header is nil until the header of a table has been read.
	header *tableHeader
}

type tableHeader struct {
	delimiter              rune
	nameIndex, columnCount int
	// mayBeComment is true if the header starts with #. The rows can then be a plain list of names.
	mayBeComment bool
}

// parseNodeList returns the nodes that text names.
func parseNodeList(text string, isNode func(name string) bool) (nodes []string, firstErr error) {
	parser := nodeListParser{isNode: isNode}
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	for lineNumber := 1; text != ""; {
		row := parser.findFirstRow(text)
		names, err := parser.parseRow(row)
		if header := parser.parseHeader(row); header != nil && len(names) == 0 {
			if parser.header == nil && len(nodes) == 0 {
				firstErr = nil // The preceding lines are a title.
			}
			parser.header, err = header, nil
		}
		if err != nil && firstErr == nil {
			firstErr = fmt.Errorf("line %d: %w", lineNumber, err)
		}
		nodes = append(nodes, names...)
		text, lineNumber = text[len(row):], lineNumber+strings.Count(row, "\n")
	}
	return nodes, firstErr
}

// findFirstRow returns the first line of text, and those over which its quoted fields continue.
func (p nodeListParser) findFirstRow(text string) string {
	if p.header == nil || text[0] == '\n' {
		return strings.SplitAfterN(text, "\n", 2)[0]
	}
	_, length := readFields(text, p.header.delimiter)
	return text[:length]
}

// parseHeader returns nil unless row is the first header, or repeats it.
func (p nodeListParser) parseHeader(row string) *tableHeader {
	mayBeComment := strings.HasPrefix(strings.TrimSpace(row), "#")
	for _, delimiter := range ",;\t|" {
		fields, _ := readFields(row, delimiter)
		for index, field := range fields {
			header := tableHeader{delimiter, index, len(fields), mayBeComment}
			if nameHeading.MatchString(removeComment(field)) && (p.header == nil || header == *p.header) {
				return &header
			}
		}
	}
	return nil
}

// parseRow returns the nodes that row names, and an error for its first other word.
func (p nodeListParser) parseRow(row string) (nodes []string, err error) {
	if p.header != nil {
		row, err = p.extractNameField(row)
	}
	for _, name := range splitNames(removeComment(row)) {
		if p.isNode(name) {
			nodes = append(nodes, name)
			continue
		}
		err = cmp.Or(err,
			fmt.Errorf(`the region has no node %q; expected only node names, or a table with a column "name"`, name))
	}
	return nodes, err
}

// extractNameField returns all of a row that is too short, so that it is not skipped silently.
func (p nodeListParser) extractNameField(row string) (string, error) {
	fields, _ := readFields(row, p.header.delimiter)
	row = strings.TrimSpace(row)
	if strings.Contains(row, "\n") && strings.Count(row, `"`)%2 != 0 {
		return "", errors.New("a quoted field has no closing quote")
	}
	if len(fields) <= p.header.nameIndex {
		return row, nil
	}
	field := fields[p.header.nameIndex]
	isComment := strings.HasPrefix(row, "#") && !ticketNumberPattern.MatchString(row)
	extraText := strings.Join(fields[min(len(fields), p.header.columnCount):], "")
	otherText := strings.Join(slices.Concat(fields[:p.header.nameIndex], fields[p.header.nameIndex+1:]), ",")
	switch {
	case isComment && p.isNode(removeComment(field)):
		return "", fmt.Errorf("the row of %s starts with #: delete the row to omit the node, "+
			"or quote its first field to select it", field)
	case isComment:
		return "", nil
	case p.header.nameIndex > 0 && extraText != "":
		return "", fmt.Errorf("the row has %d fields, expected %d", len(fields), p.header.columnCount)
	case (field == "" || p.header.mayBeComment) && slices.ContainsFunc(splitNames(otherText), p.isNode):
		return "", fmt.Errorf("the row names a node, but not in column %d", p.header.nameIndex+1)
	}
	return field, nil
}

func removeComment(text string) string {
	return strings.TrimSpace(commentPattern.ReplaceAllString(text, ""))
}

// splitNames splits at separators and quotes, none of which can occur in a name.
func splitNames(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,;"'`, r) })
}

// readFields returns the fields of the first CSV record of text, and its length in bytes.
func readFields(text string, delimiter rune) (fields []string, length int64) {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.LazyQuotes, reader.TrimLeadingSpace = delimiter, true, delimiter != '\t'
	fields, _ = reader.Read() // With LazyQuotes, only an empty text fails.
	for i, field := range fields {
		fields[i] = strings.TrimSpace(field)
	}
	return fields, reader.InputOffset()
}
