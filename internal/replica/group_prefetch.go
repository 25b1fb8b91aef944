package replica

import "github.com/vokara/cellindex/internal/base/kv"

// prefetchedCommandCount keeps the prefetched memory of a group within the processor's nearest caches.
const prefetchedCommandCount = 16

// CommandStep names a method of Command.
type CommandStep int

// The values of CommandStep. CompleteStep is for Complete(nil) alone.
const (
	PrefetchStep CommandStep = iota
	EvaluateStep
	CompleteStep
)

// GroupPrefetcher is an optional part of a Command, which overlaps the CPU's cache misses of neighboring commands.
type GroupPrefetcher interface {
	// PrefetchGroup precedes step of each command of group, which starts with the receiver, and is serialized like
	// that step. It reads no file. store is nil for CompleteStep.
	PrefetchGroup(step CommandStep, group []Command, store kv.Prefetcher)
}

// prefetchGroupAt does nothing unless commands[index] starts a group of several.
func prefetchGroupAt(step CommandStep, commands []Command, index int, store kv.Prefetcher) {
	if index%prefetchedCommandCount != 0 || index == len(commands)-1 {
		return
	}
	if first, canPrefetch := commands[index].(GroupPrefetcher); canPrefetch {
		first.PrefetchGroup(step, commands[index:min(index+prefetchedCommandCount, len(commands))], store)
	}
}
