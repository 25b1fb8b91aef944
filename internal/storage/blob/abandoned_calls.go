package blob

import (
	"context"
	"fmt"
	"sync"
)

// A call to a network file system can block forever, and then occupies a thread. At these numbers of
// abandoned calls, further ones fail. The limit per path keeps one file from blocking its whole store.
const (
	maxAbandonedCallsPerPath  = 4
	maxAbandonedCallsPerStore = 64
)

// callTarget is a path in the store with the root storeRoot. An empty path means the whole store.
type callTarget struct{ storeRoot, path string }

// abandonedCalls belongs to the process, as the threads do, because a store can be opened repeatedly.
var abandonedCalls = abandonedCallTable{counts: map[callTarget]int{}}

// abandonedCallTable counts the calls that have outlasted their contexts.
type abandonedCallTable struct {
	mutex  sync.Mutex
	counts map[callTarget]int
}

func (t *abandonedCallTable) checkLimits(target callTarget) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	storeCount := t.counts[callTarget{storeRoot: target.storeRoot}]
	if storeCount < maxAbandonedCallsPerStore && t.counts[target] < maxAbandonedCallsPerPath {
		return nil
	}
	return fmt.Errorf("access %s: %d earlier calls to %s have not returned: "+
		"restore its file system, or mount it again and restart the process", target.path, storeCount, target.storeRoot)
}

// trackCall counts a call until done is closed.
func (t *abandonedCallTable) trackCall(target callTarget, done <-chan struct{}) {
	t.addCount(target, +1)
	go func() {
		<-done
		t.addCount(target, -1)
	}()
}

func (t *abandonedCallTable) addCount(target callTarget, delta int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, counted := range []callTarget{target, {storeRoot: target.storeRoot}} {
		if t.counts[counted] += delta; t.counts[counted] == 0 {
			delete(t.counts, counted)
		}
	}
}

// runInterruptibly returns when ctx ends, even if call does not.
func runInterruptibly[Result any](ctx context.Context, target callTarget, call func() (Result, error)) (Result, error) {
	var result, none Result
	if ctx.Err() != nil {
		return none, ctx.Err()
	}
	err := abandonedCalls.checkLimits(target)
	if err != nil {
		return none, err
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = call()
	}()
	select {
	case <-done:
		return result, err
	case <-ctx.Done():
		abandonedCalls.trackCall(target, done)
		return none, ctx.Err()
	}
}
