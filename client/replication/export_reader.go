package replication

import (
	"context"
	"errors"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

// An exportReader buffers one window of versions, which ends with the page that reaches either limit.
const (
	maxWindowVersionCount = 1 << 15
	maxWindowSize         = 16 << 20
)

var errWindowIsFull = errors.New("the window of the export is full")

// exportReader returns the versions of an export one at a time.
//
// Invariant: it has an open export only within peek. A node runs few exports of one account, so commands
// that kept one while they waited for another would block each other.
type exportReader struct {
	readPages func(visit func(*cellindexv1.ExportBucketResponse) error) error
	// request has the position after versions, or none after the last window.
	request  *cellindexv1.ExportBucketRequest
	versions []*cellindexv1.ObjectVersion
	err      error
}

func (r *replicator) openExport(ctx context.Context, region *client.Client, keys *cellindexv1.KeyRange) *exportReader {
	request := &cellindexv1.ExportBucketRequest{Account: r.Account, Bucket: r.Bucket, Keys: keys}
	// A position makes the export fail for a later bucket with the name.
	request.Position = &cellindexv1.ExportPosition{BucketId: r.destinationID}
	if region == r.Source {
		request.Position.BucketId = r.checkpoint.SourceBucketID
	}
	return &exportReader{request: request, readPages: func(visit func(*cellindexv1.ExportBucketResponse) error) error {
		return region.ExportBucket(ctx, request, visit)
	}}
}

// peek returns nil after the last version or an error.
func (e *exportReader) peek() *cellindexv1.ObjectVersion {
	if len(e.versions) == 0 && e.request.Position != nil && e.err == nil {
		e.readWindow()
	}
	if len(e.versions) == 0 || e.err != nil {
		return nil
	}
	return e.versions[0]
}

func (e *exportReader) readWindow() {
	size := 0
	err := e.readPages(func(page *cellindexv1.ExportBucketResponse) error {
		e.versions, e.request.Position, size = append(e.versions, page.Versions...), page.Next, size+page.SizeVT()
		if len(e.versions) >= maxWindowVersionCount || (size >= maxWindowSize && len(e.versions) > 0) {
			return errWindowIsFull
		}
		return nil
	})
	if !errors.Is(err, errWindowIsFull) {
		e.err = err
	}
}

func (e *exportReader) advance() { e.versions[0], e.versions = nil, e.versions[1:] }
