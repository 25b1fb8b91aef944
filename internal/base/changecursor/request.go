package changecursor

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// MaxChangeCount is the default and the maximum of max_changes.
	MaxChangeCount = 1000
	// MaxPageSize is the size of the changes from which a page takes no further one.
	MaxPageSize = 1 << 20
	maxWait     = time.Minute
)

// Request is the part of a ReadChangesRequest that both a client and a cell interpret.
type Request struct {
	// Span has the requested keys, and is exactly what Cursor covers.
	Span           routing.Span
	Cursor         Cursor
	MaxChangeCount int
	Wait           time.Duration
	// regionKey is nil in a request for a bucket.
	regionKey *routing.Key
}

// ParseRequest checks everything in a client's message to a cell except its names, whose routing key is bucketKey.
// Its error is a *cellindexv1.Error.
func ParseRequest(message *cellindexv1.ReadChangesRequest, bucketKey routing.Key) (Request, error) {
	return parseRequest(message, message.GetCursor(), bucketKey)
}

// ParseCallerRequest is ParseRequest for the message that a client receives.
func ParseCallerRequest(message *cellindexv1.ReadChangesRequest, bucketKey routing.Key) (Request, error) {
	cursor, err := decompress(message.GetCursor())
	if err == nil && len(cursor) == 0 && len(message.GetCursor()) > 0 {
		err = errors.New("cursor has no position, expected a next_cursor or change_cursor")
	}
	if err != nil {
		return Request{}, cellindexv1.NewError(cellindexv1.Error_INVALID_ARGUMENT, err.Error())
	}
	parsed, err := parseRequest(message, cursor, bucketKey)
	for i := range parsed.Cursor {
		// Protocol version 5 has issued such segments. Their reader can have started at any time.
		if segment := &parsed.Cursor[i]; len(cursor) > 0 && !segment.HasStarted() && segment.StartTime == 0 {
			segment.StartTime = unknownStartTime
		}
	}
	return parsed, err
}

func parseRequest(
	message *cellindexv1.ReadChangesRequest, cursor []byte, bucketKey routing.Key,
) (parsed Request, err error) {
	if parsed.Span, err = ParseRequestedSpan(message, bucketKey); err != nil {
		return Request{}, err
	}
	parsed.MaxChangeCount = min(int(cmp.Or(message.GetMaxChanges(), MaxChangeCount)), MaxChangeCount)
	parsed.Wait = time.Duration(message.GetWaitMs()) * time.Millisecond
	if parsed.Cursor, err = Open(cursor, parsed.Span); err == nil && message.GetSpan() != nil {
		parsed.regionKey, err = new(bucketKey), checkRegionMarkers(cursor, bucketKey)
	}
	if err != nil {
		return Request{}, cellindexv1.NewError(cellindexv1.Error_INVALID_ARGUMENT, err.Error())
	}
	return parsed, nil
}

// ParseRequestedSpan is ParseRequest without the cursor.
func ParseRequestedSpan(message *cellindexv1.ReadChangesRequest, bucketKey routing.Key) (span routing.Span, err error) {
	keys := message.GetKeys()
	switch {
	case message.GetMaxChanges() < 0:
		err = fmt.Errorf("max_changes is %d, expected at least 0", message.MaxChanges)
	case message.GetWaitMs() < 0 || int64(message.GetWaitMs()) > maxWait.Milliseconds():
		err = fmt.Errorf("wait_ms is %d, expected 0 to %d", message.WaitMs, maxWait.Milliseconds())
	case message.GetSpan() == nil:
		bounds := routing.Span{First: bucketKey, Last: bucketKey, StartKey: keys.GetStart(), EndKey: keys.GetEnd()}
		if span, err = routing.ParseSpan(bounds.Proto()); err != nil {
			err = fmt.Errorf("keys: %w", err)
		}
	case message.Account != "" || message.Bucket != "" || keys != nil:
		err = errors.New("span is set, expected no account, bucket or keys")
	default:
		span, err = routing.ParseSpan(message.Span)
	}
	if err != nil {
		return routing.Span{}, cellindexv1.NewError(cellindexv1.Error_INVALID_ARGUMENT, err.Error())
	}
	return span, nil
}
