package replica

import (
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage"
)

// termReader is the reader of BeginTerm. Each completed read counts as progress: on a disk that is only busy, a
// successor would have to start the same work anew.
type termReader struct {
	view           *storage.View
	reportProgress func()
	reportTime     time.Time
}

func (r *termReader) recordProgress() {
	if time.Since(r.reportTime) >= tickInterval {
		r.reportTime = time.Now()
		r.reportProgress()
	}
}

func (r *termReader) Get(key []byte) (value []byte, found bool, err error) {
	defer r.recordProgress()
	return r.view.Get(key)
}

func (r *termReader) NewIterator(bounds kv.Range) (kv.Iterator, error) {
	iterator, err := r.view.NewIterator(bounds)
	if err != nil {
		return nil, err
	}
	return termIterator{iterator, r}, nil
}

// FetchRange implements kv.RangeFetcher.
func (r *termReader) FetchRange(bounds kv.Range) (stop func()) { return r.view.FetchRange(bounds) }

type termIterator struct {
	kv.Iterator
	reader *termReader
}

func (i termIterator) Next() bool {
	i.reader.recordProgress()
	return i.Iterator.Next()
}
