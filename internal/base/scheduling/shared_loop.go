package scheduling

import "sync"

// LoopDescriptorCount is the number of file descriptors that a polling loop holds.
const LoopDescriptorCount = 4

// sharedLoop exists while it has a user.
var sharedLoop struct {
	mutex     sync.Mutex
	loop      *Loop
	userCount int
}

// AcquireSharedLoop returns the one polling loop of a process that is not a node. It waits in Go's own poller, and
// so leaves GOMAXPROCS alone. Inputs that arrive together then resume one goroutine. With a goroutine
// for each, the runtime would wake as many threads. See journal/client-reader.md.
//
// The caller calls release once, after it has stopped its watches.
func AcquireSharedLoop() (_ *Loop, release func(), _ error) {
	sharedLoop.mutex.Lock()
	defer sharedLoop.mutex.Unlock()
	if sharedLoop.userCount == 0 {
		created, err := newPollingLoop(waitInRuntime)
		if err != nil {
			return nil, nil, err
		}
		sharedLoop.loop = created
	}
	sharedLoop.userCount++
	return sharedLoop.loop, sync.OnceFunc(releaseSharedLoop), nil
}

func releaseSharedLoop() {
	sharedLoop.mutex.Lock()
	defer sharedLoop.mutex.Unlock()
	if sharedLoop.userCount--; sharedLoop.userCount == 0 {
		sharedLoop.loop.Close()
		sharedLoop.loop = nil
	}
}
