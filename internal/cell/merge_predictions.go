package cell

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// mergePredictions has the records of the proposed merges, whose clocks apply to the mutations that are proposed
// behind them. It is safe for concurrent use.
type mergePredictions struct {
	// mutex serializes the replacements of records.
	mutex   sync.Mutex
	records atomic.Pointer[[]*ownership.Record]
}

func (p *mergePredictions) listRecords() []*ownership.Record {
	if records := p.records.Load(); records != nil {
		return *records
	}
	return nil
}

func (p *mergePredictions) addRecord(merged *ownership.Record) (remove func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.records.Store(new(append(slices.Clone(p.listRecords()), merged)))
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		isRemoved := func(record *ownership.Record) bool { return record == merged }
		p.records.Store(new(slices.DeleteFunc(slices.Clone(p.listRecords()), isRemoved)))
	}
}

// findRecord returns nil unless a proposed merge includes position.
func (p *mergePredictions) findRecord(position routing.Position) *ownership.Record {
	for _, merged := range p.listRecords() {
		if merged.Span.Contains(position) {
			return merged
		}
	}
	return nil
}
