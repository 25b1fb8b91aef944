package scheduling

import (
	"runtime"
	"sync"
)

// reservedProcessors counts the Go processors that were added for goroutines that wait in a poller.
var reservedProcessors struct {
	mutex sync.Mutex
	count int
}

// GetCoreCount returns the number of cores that the process may use. That is
// GOMAXPROCS without the processors that NewPollingLoop has added.
func GetCoreCount() int {
	reservedProcessors.mutex.Lock()
	defer reservedProcessors.mutex.Unlock()
	return runtime.GOMAXPROCS(0) - reservedProcessors.count
}

// reserveProcessors changes GOMAXPROCS by count, which may be negative.
func reserveProcessors(count int) {
	reservedProcessors.mutex.Lock()
	defer reservedProcessors.mutex.Unlock()
	reservedProcessors.count += count
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + count)
}
