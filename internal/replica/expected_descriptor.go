package replica

import (
	"context"
	"errors"
	"fmt"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// ErrDescriptorChanged reports that an order was derived from a descriptor that the cell no longer has.
var ErrDescriptorChanged = errors.New("descriptor has changed")

type expectedDescriptorKey struct{}

// WithExpectedDescriptor makes an order that runs under the result fail with ErrDescriptorChanged,
// unless the cell has the descriptor expected when the order takes effect. nil accepts any descriptor.
func WithExpectedDescriptor(ctx context.Context, expected *peerpb.DescriptorVersion) context.Context {
	return context.WithValue(ctx, expectedDescriptorKey{}, expected)
}

func checkExpectedDescriptor(ctx context.Context, actual *peerpb.CellDescriptor) error {
	expected, _ := ctx.Value(expectedDescriptorKey{}).(*peerpb.DescriptorVersion)
	return CheckDescriptor(actual, expected)
}

// CheckDescriptor returns ErrDescriptorChanged unless expected identifies actual or is nil.
func CheckDescriptor(actual *peerpb.CellDescriptor, expected *peerpb.DescriptorVersion) error {
	if expected == nil || (expected.Incarnation == actual.Incarnation && expected.Version == actual.Version) {
		return nil
	}
	return fmt.Errorf("%w: it has incarnation %d and version %d, expected %d and %d",
		ErrDescriptorChanged, actual.Incarnation, actual.Version, expected.Incarnation, expected.Version)
}
