package cell

import (
	"fmt"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// CheckCompleteCopy fails if the store behind reader was still receiving the data of span from another cell.
func CheckCompleteCopy(reader kv.Reader, span routing.Span) error {
	state, err := readOwnership(reader)
	if err != nil {
		return err
	}
	for _, move := range state.Incoming {
		if move.Span.Overlaps(span) {
			return fmt.Errorf("%v has only the unfinished copy of a move; use %v or one of its archives",
				state.Cell, move.Source)
		}
	}
	return nil
}
