package cli

import (
	"io"
	"sync"
	"time"
)

const (
	// maxLogBacklogSize bounds the lines that wait for the reader of the log. Further ones are dropped.
	maxLogBacklogSize = 4 << 20
	logFlushTimeout   = time.Second
)

// backgroundLog is a writer that never waits for its output. A server logs while it holds locks and fences.
type backgroundLog struct {
	output io.Writer
	// reportDrops is called after the output has resumed. It may write to the log.
	reportDrops func(lineCount int)

	mutex        sync.Mutex
	backlog      []byte
	droppedCount int
	// drained is nil unless writeBacklog runs, which closes it.
	drained chan struct{}
}

// logInBackground replaces the logger by one that never blocks. The caller calls flush before it returns.
func (e *environment) logInBackground() (flush func()) {
	log := &backgroundLog{output: e.stderr}
	logger := e.newLogger(log)
	log.reportDrops = func(lineCount int) {
		logger.Error("dropped log lines, because the standard error was not read", "line_count", lineCount)
	}
	e.logger = logger
	return log.flush
}

func (l *backgroundLog) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.backlog) >= maxLogBacklogSize {
		l.droppedCount++
		return len(line), nil
	}
	l.backlog = append(l.backlog, line...)
	if l.drained == nil {
		l.drained = make(chan struct{})
		go l.writeBacklog()
	}
	return len(line), nil
}

func (l *backgroundLog) writeBacklog() {
	for {
		lines, droppedCount := l.takeBacklog()
		if len(lines) == 0 {
			return
		}
		if droppedCount > 0 {
			l.reportDrops(droppedCount)
		}
		_, _ = l.output.Write(lines) // No other output could take the error.
	}
}

// takeBacklog ends the run of writeBacklog if there are no lines.
func (l *backgroundLog) takeBacklog() (lines []byte, droppedCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lines, droppedCount, l.backlog, l.droppedCount = l.backlog, l.droppedCount, nil, 0
	if len(lines) == 0 {
		close(l.drained)
		l.drained = nil
	}
	return lines, droppedCount
}

func (l *backgroundLog) flush() {
	l.mutex.Lock()
	drained := l.drained
	l.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(logFlushTimeout):
		}
	}
}
