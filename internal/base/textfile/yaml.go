package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"go.yaml.in/yaml/v3"
)

// DecodeYAML decodes the file at path into target. Unknown fields, duplicate
// keys and a second document are errors. An empty file leaves target unchanged.
func DecodeYAML[T any](path string, target *T) error {
	text, err := Read(path)
	if err != nil {
		return err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(target); err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: %w", path, err)
	}
	var remainder map[string]yaml.Node
	if err := decoder.Decode(&remainder); len(remainder) > 0 || (err != nil && !errors.Is(err, io.EOF)) {
		return fmt.Errorf("%s: found more than one YAML document, expected one", path)
	}
	return nil
}
