package cell

import (
	"bytes"
	"errors"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// ParseOwnership returns the ownership that a log entry writes, or nil.
func ParseOwnership(effects kv.Batch) (*ownership.State, error) {
	values := valueMap{}
	for operation, err := range effects.All() {
		if err != nil {
			return nil, err
		}
		if operation.Kind == kv.OperationSet && bytes.Equal(operation.Key, ownershipKey) {
			values.Set(operation.Key, operation.Value)
		}
	}
	if len(values) == 0 {
		return nil, nil
	}
	return readOwnership(values)
}

// EarlierCopyEffects gives the stopped cell of target the ownership that source has of span, with the same span
// time. They delete the data of span, which the caller then copies from source.
func EarlierCopyEffects(target, source kv.Reader, span routing.Span) (effects kv.Batch, _ error) {
	next, targetErr := readOwnership(target)
	earlier, sourceErr := readOwnership(source)
	targetHead, targetHeadErr := readHead(target)
	sourceHead, sourceHeadErr := readHead(source)
	if err := errors.Join(targetErr, sourceErr, targetHeadErr, sourceHeadErr); err != nil {
		return nil, err
	}
	if err := earlier.CheckOwned(span); err != nil {
		return nil, err
	}
	deleteSpans(&effects, span)
	for _, record := range earlier.ListOwnedParts(span) {
		var partialCopies []routing.Span
		record.TimeOffset += sourceHead.time - targetHead.time
		next, partialCopies = next.AddEarlierCopy(record)
		deleteSpans(&effects, partialCopies...)
	}
	err := writeMessage(&effects, ownershipKey, next.Proto())
	return effects, err
}
