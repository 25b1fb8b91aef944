//go:build !linux

package directio

import (
	"errors"
	"os"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

func openForReading(string) (*os.File, error) { return nil, errors.ErrUnsupported }

func openDirect(string) (*os.File, error) { return nil, errors.ErrUnsupported }

// Queue cannot be created without Linux's asynchronous I/O.
type Queue struct{}

// NewQueue returns errors.ErrUnsupported.
func NewQueue(*scheduling.Loop) (*Queue, error) { return nil, errors.ErrUnsupported }

// CanWrite returns false.
func (*Queue) CanWrite(*File) bool { return false }

// StartWrite completes with errors.ErrUnsupported.
func (*Queue) StartWrite(_ *File, complete func(error), _ int64, _ ...[]byte) {
	complete(errors.ErrUnsupported)
}

// Close does nothing.
func (*Queue) Close() {}
