package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// printResult writes result to standard output as JSON for --output json, and
// calls printTable otherwise. A protobuf message uses protobuf's JSON mapping.
func printResult[T any](env *environment, result T, printTable func(output io.Writer) error) error {
	env.hasResult = true
	if env.outputFormat != "json" {
		return printTable(terminalWriter{env.stdout})
	}
	encoder := json.NewEncoder(terminalWriter{env.stdout})
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	message, isMessage := any(result).(proto.Message)
	if !isMessage {
		return encoder.Encode(result)
	}
	encoded, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message)
	if err != nil {
		return err
	}
	return encoder.Encode(json.RawMessage(encoded))
}

// printLine returns a printTable function for a result of one line.
func printLine(line string) func(io.Writer) error {
	return func(output io.Writer) error {
		_, err := fmt.Fprintln(output, line)
		return err
	}
}

// table is rows of text that print as aligned columns. The first row is
// usually the header.
type table [][]string

func (t *table) addRow(fields ...string) { *t = append(*t, fields) }

func (t table) print(output io.Writer) error {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, row := range t {
		fields := make([]string, len(row))
		for i, field := range row {
			fields[i] = escapeText(field)
		}
		fmt.Fprintln(writer, strings.Join(fields, "\t"))
	}
	return writer.Flush()
}

// printSections separates sections by empty lines.
func printSections(output io.Writer, sections []table) error {
	for i, section := range sections {
		if i > 0 {
			fmt.Fprintln(output)
		}
		if err := section.print(output); err != nil {
			return err
		}
	}
	return nil
}

// escapeText quotes text that contains control characters, so that a name
// cannot break a table or send escape sequences to a terminal.
func escapeText(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}
