package cell

import (
	"fmt"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// CheckCompleteCopy fails if the store behind reader was still receiving the data of key from another cell,
// or has it in partitions.
func CheckCompleteCopy(reader kv.Reader, key routing.Key) error {
	state, err := readOwnership(reader)
	if err != nil {
		return err
	}
	if state.IsSplit(key) {
		return fmt.Errorf("the bucket is split into partitions, and %v may lack some of them", state.Cell)
	}
	for _, move := range state.Incoming {
		if move.Span.TouchesBucket(key) {
			return fmt.Errorf("%v has only the unfinished copy of a move; use %v or one of its archives",
				state.Cell, move.Source)
		}
	}
	return nil
}
