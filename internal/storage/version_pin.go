package storage

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// versionPin opens iterators on one version of a database, so that a View whose reads
// all hit a cache opens none. It is safe for concurrent use.
//
// Invariant: the database holds that version until isSealed is set. From then on
// iterator holds it, for as long as userCount > 0. Every write calls seal first.
type versionPin struct {
	db *pebble.DB

	mutex     sync.Mutex
	userCount int
	isSealed  bool
	iterator  *pebble.Iterator
	sealErr   error
}

// tryAcquire fails if the version is gone. Otherwise the caller must call release.
func (p *versionPin) tryAcquire() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isSealed && p.userCount == 0 {
		return false
	}
	p.userCount++
	return true
}

func (p *versionPin) release() {
	p.mutex.Lock()
	p.userCount--
	iterator, isUnused := p.iterator, p.userCount == 0
	p.mutex.Unlock()
	if isUnused && iterator != nil {
		_ = iterator.Close() // It has read nothing.
	}
}

// seal allows the database to change, and acquires p for the writer.
func (p *versionPin) seal() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.iterator, p.sealErr = p.db.NewIter(nil)
	p.isSealed = true
	p.userCount++
}

func (p *versionPin) openIterator(options *pebble.IterOptions) (*pebble.Iterator, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case !p.isSealed:
		return p.db.NewIter(options)
	case p.sealErr != nil:
		return nil, p.sealErr
	default:
		return p.iterator.Clone(pebble.CloneOptions{IterOptions: options})
	}
}
