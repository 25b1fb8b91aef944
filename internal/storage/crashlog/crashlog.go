// Package crashlog finds the store whose flush or compaction has ended the previous process.
//
// Pebble runs those jobs on its own goroutines, whose panics no other package can recover.
// Each job therefore writes its goroutine's ID to the file that receives the runtime's
// report of a crash. Without that, one store could end every later process too.
package crashlog

import (
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"sync/atomic"
)

// maxRecordCount bounds the file. A job that loses its record is found after its next crash.
const maxRecordCount = 4096

var (
	goroutinePattern = regexp.MustCompile(`goroutine (\d+)`)
	// panicPattern captures the first stack of a report, which names its goroutine and that one's creator.
	panicPattern  = regexp.MustCompile(`(?ms)^panic: .*?^(goroutine \d+ .*?)(?:\n\n|\z)`)
	recordPattern = regexp.MustCompile(`(?m)^job (\d+) (.*)$`)
)

// Log is the crash output of the process. It is safe for concurrent use. A nil Log records nothing.
type Log struct {
	file         *os.File
	recordCount  atomic.Int64
	crashedStore string
	isReported   atomic.Bool
}

// Open reads and then empties the file at path, which it creates if necessary.
func Open(path string) (*Log, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	if err = errors.Join(err, file.Truncate(0), debug.SetCrashOutput(file, debug.CrashOptions{})); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Log{file: file, crashedStore: findCrashedStore(string(content))}, nil
}

func findCrashedStore(content string) (directory string) {
	report := panicPattern.FindStringSubmatch(content)
	if report == nil {
		return ""
	}
	directoriesByID := map[string]string{}
	for _, record := range recordPattern.FindAllStringSubmatch(content, -1) {
		directoriesByID[record[1]] = record[2]
	}
	for _, goroutine := range goroutinePattern.FindAllStringSubmatch(report[1], -1) {
		if directory, found := directoriesByID[goroutine[1]]; found {
			return directory
		}
	}
	return ""
}

// RecordJob attributes a panic of the calling goroutine, or of one that it starts, to the
// store in directory. It ignores errors, which only lose that attribution.
func (l *Log) RecordJob(directory string) {
	if l == nil {
		return
	}
	recordNumber := l.recordCount.Add(1)
	if recordNumber%maxRecordCount == 0 {
		_ = l.file.Truncate(0)
	}
	const includesAllGoroutines = false
	header := make([]byte, 64)
	header = header[:runtime.Stack(header, includesAllGoroutines)]
	if goroutine := goroutinePattern.FindSubmatch(header); goroutine != nil {
		_, _ = fmt.Fprintf(l.file, "job %s %s\n", goroutine[1], directory)
	}
}

// TakeCrash reports, only once, whether the store in directory has ended the previous process.
func (l *Log) TakeCrash(directory string) bool {
	return l != nil && directory == l.crashedStore && !l.isReported.Swap(true)
}

// Close ends the recording.
func (l *Log) Close() error {
	return errors.Join(debug.SetCrashOutput(nil, debug.CrashOptions{}), l.file.Close())
}
