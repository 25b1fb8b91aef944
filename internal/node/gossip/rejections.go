package gossip

import (
	"maps"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
)

// rejectionTable remembers for takeoverDelay the processes that ran beside the node whose name they
// have. They retry without end, and would otherwise take that name at the node's next restart.
// It is safe for concurrent use.
type rejectionTable struct {
	mutex  sync.Mutex
	byNode map[routing.Node]rejection
}

type rejection struct {
	bootID uint64
	expiry time.Time
}

func (t *rejectionTable) recordProcess(node routing.Node, bootID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.byNode, func(_ routing.Node, earlier rejection) bool { return time.Now().After(earlier.expiry) })
	t.byNode[node] = rejection{bootID, time.Now().Add(takeoverDelay)}
}

func (t *rejectionTable) forgetProcess(node routing.Node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.byNode, node)
}

func (t *rejectionTable) findProcess(node routing.Node) (bootID uint64, found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byNode[node].bootID, time.Now().Before(t.byNode[node].expiry)
}
