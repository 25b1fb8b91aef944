package faultfs

import "github.com/cockroachdb/pebble/v2/vfs"

// FlipByte inverts every bit of the byte at offset. A second call restores it.
func FlipByte(file vfs.File, offset int64) error {
	content := []byte{0}
	if _, err := file.ReadAt(content, offset); err != nil {
		return err
	}
	_, err := file.WriteAt([]byte{^content[0]}, offset)
	return err
}
