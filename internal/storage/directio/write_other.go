//go:build !linux

package directio

import (
	"errors"
	"os"
)

func openForReading(string) (*os.File, error) { return nil, errors.ErrUnsupported }

func openDirect(string) (*os.File, error) { return nil, errors.ErrUnsupported }

func writeDurably(*os.File, []byte, int64) error { return errors.ErrUnsupported }
