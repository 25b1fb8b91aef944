package gossip

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"time"

	"github.com/vokara/cellindex/internal/base/atomicfile"
)

// clockSaveInterval bounds the running time that the periods lose in a restart.
const clockSaveInterval = time.Minute

// storedClockPeriod has Unix times in nanoseconds.
type storedClockPeriod struct {
	FirstTime, LastTime, CurrentTime int64
}

func (a *Agent) getClockFile() atomicfile.ChecksummedFile {
	return atomicfile.ChecksummedFile{FS: a.config.Directory.FS(), Path: a.config.Directory.Path("clock-periods")}
}

// loadClocks must precede the first exchange.
func (a *Agent) loadClocks() {
	content, err := a.getClockFile().ReadContent()
	if err == nil {
		err = a.clocks.decodePeriods(content)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		a.config.Logger.Warn("ignoring unreadable clock periods", "error", err)
	}
}

// persistClocks stores the periods until ctx ends.
func (a *Agent) persistClocks(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(clockSaveInterval):
		}
		content, err := a.clocks.encodePeriods()
		if err == nil {
			err = a.getClockFile().WriteContent(content)
		}
		if err != nil {
			a.config.Logger.Error("failed to persist the clock periods", "error", err)
		}
	}
}

func (t *clockTable) encodePeriods() ([]byte, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	storedByNode := map[string][]storedClockPeriod{}
	for node, periods := range t.periodsByNode {
		for _, period := range periods {
			stored := storedClockPeriod{period.firstTime, period.lastTime, period.computeCurrentTime()}
			storedByNode[node] = append(storedByNode[node], stored)
		}
	}
	return json.Marshal(storedByNode)
}

func (t *clockTable) decodePeriods(content []byte) error {
	var storedByNode map[string][]storedClockPeriod
	if err := json.Unmarshal(content, &storedByNode); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.periodsByNode = map[string][]clockPeriod{}
	for node, periods := range storedByNode {
		for _, stored := range periods {
			t.periodsByNode[node] = append(t.periodsByNode[node], clockPeriod{
				firstTime: stored.FirstTime, lastTime: stored.LastTime, isLowerBound: true,
				startTime: time.Now().Add(-time.Duration(stored.CurrentTime - stored.FirstTime)),
			})
		}
	}
	return nil
}
