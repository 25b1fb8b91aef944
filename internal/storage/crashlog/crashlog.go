// Package crashlog finds the store whose flush or compaction has ended the previous process.
//
// Pebble runs those jobs on its own goroutines, whose panics no other package can recover.
// Each job therefore writes its goroutine's ID to the file that receives the runtime's
// report of a crash. Without that, one store could end every later process too.
package crashlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
)

// maxRecordCount bounds the file. A job that loses its record is found after its next crash.
const maxRecordCount = 4096

var (
	goroutinePattern = regexp.MustCompile(`goroutine (\d+)`)
	// panicPattern captures the first stack of a report, which names its goroutine and that one's creator.
	panicPattern  = regexp.MustCompile(`(?ms)^panic: .*?^(goroutine \d+ .*?)(?:\n\n|\z)`)
	recordPattern = regexp.MustCompile(`(?m)^job (\d+) (.*)$`)
	crashPattern  = regexp.MustCompile(`(?m)^crash (.*)$`)
)

// Log is the crash output of the process. It is safe for concurrent use. A nil Log records nothing.
type Log struct {
	file        *os.File
	recordCount atomic.Int64
	// crashes lists the stores that have ended the preceding processes, since one ended for another reason.
	crashes    []string
	isReported atomic.Bool
}

// Open reads the file at path, which it creates if necessary, and removes all but the list of crashes.
func Open(path string) (*Log, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	l := &Log{file: file, crashes: listCrashes(string(content))}
	if err = errors.Join(err, l.resetFile(), debug.SetCrashOutput(file, debug.CrashOptions{})); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return l, nil
}

func (l *Log) resetFile() error {
	err := l.file.Truncate(0)
	for _, directory := range l.crashes {
		_, writeErr := fmt.Fprintf(l.file, "crash %s\n", directory)
		err = cmp.Or(err, writeErr)
	}
	return err
}

func listCrashes(content string) (directories []string) {
	last := findCrashedStore(content)
	if last == "" {
		return nil
	}
	for _, earlier := range crashPattern.FindAllStringSubmatch(content, -1) {
		directories = append(directories, earlier[1])
	}
	return append(directories, last)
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
		_ = l.resetFile()
	}
	const includesAllGoroutines = false
	header := make([]byte, 64)
	header = header[:runtime.Stack(header, includesAllGoroutines)]
	if goroutine := goroutinePattern.FindSubmatch(header); goroutine != nil {
		_, _ = fmt.Fprintf(l.file, "job %s %s\n", goroutine[1], directory)
	}
}

// TakeCrash reports, only once, whether the store in directory has ended the previous process.
// It always reports a store with two crashes, since a third would stop the other stores again.
func (l *Log) TakeCrash(directory string) bool {
	if l == nil {
		return false
	}
	first := slices.Index(l.crashes, directory)
	if first == len(l.crashes)-1 && first >= 0 {
		return !l.isReported.Swap(true)
	}
	return first >= 0 && slices.Contains(l.crashes[first+1:], directory)
}

// Close ends the recording.
func (l *Log) Close() error {
	return errors.Join(debug.SetCrashOutput(nil, debug.CrashOptions{}), l.file.Close())
}
