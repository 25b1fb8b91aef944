package mapstore

import (
	"fmt"
	"os"

	"github.com/google/renameio/v2/maybe"

	"github.com/vokara/cellindex/internal/base/kv"
)

// File holds an encoded map. ReadContent fails for a damaged file, and with
// os.ErrNotExist for a missing one.
type File interface {
	ReadContent() ([]byte, error)
	WriteContent([]byte) error
}

// LocalFile is the File at a path of the operating system. Unlike a node's file, it
// needs no storage engine, which a client must not link.
type LocalFile string

// ReadContent implements File.
func (f LocalFile) ReadContent() ([]byte, error) {
	stored, err := os.ReadFile(string(f))
	if err != nil {
		return nil, err
	}
	content, err := kv.VerifyChecksum(stored)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", f, err)
	}
	return content, nil
}

// WriteContent implements File.
func (f LocalFile) WriteContent(content []byte) error {
	return maybe.WriteFile(string(f), kv.AppendChecksum(content), 0o666)
}
