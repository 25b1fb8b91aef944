package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

// lockDirectory creates path if necessary, and fails while another gateway uses it.
func lockDirectory(path string) (io.Closer, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(
			fmt.Errorf("lock --data-dir %s, which another gateway may be using: %w", path, err), directory.Close())
	}
	return directory, nil
}
