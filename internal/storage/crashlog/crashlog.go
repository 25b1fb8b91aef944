// Package crashlog finds the store whose work has ended the previous process. Without
// that, one store could end every later process too.
//
// No other package can recover a panic on Pebble's goroutines. A store's goroutines
// therefore have a profiler label, which the runtime prints in its report of a crash.
// A flush or compaction loses its labels as a panic unwinds, so it also writes its
// goroutine's ID to the file that receives the report.
package crashlog

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// maxRecordCount bounds the file. A job that loses its record is found after its next crash.
const maxRecordCount = 4096

// A store with two crashes stays closed for minClosureDuration, which each further crash doubles.
const (
	minClosureDuration      = time.Minute
	maxClosureDoublingCount = 4
)

const (
	// directoryLabel has a hexadecimal value, which the report does not escape.
	directoryLabel = "store_directory"
	pebblePackage  = "github.com/cockroachdb/pebble"
)

var (
	goroutinePattern = regexp.MustCompile(`goroutine (\d+)`)
	// stackPattern finds the first stack of a report, which names its goroutine and that one's creator.
	stackPattern = regexp.MustCompile(`(?ms)^goroutine [1-9]\d* .*?(?:\n\n|\z)`)
	// dumpPattern matches a report that another process has requested, whose first stack is arbitrary.
	dumpPattern = regexp.MustCompile(`(?m)^SIG(QUIT|ABRT): `)
	// allocationPattern matches the stack of a failed allocation, which any goroutine can have.
	allocationPattern = regexp.MustCompile(`(?m)(^runtime\.(mallocgc|morestack)|/internal/manual\.New)\(`)
	labelPattern      = regexp.MustCompile(directoryLabel + `\W+([0-9a-f]+)`)
	recordPattern     = regexp.MustCompile(`(?m)^job (\d+) (.*)$`)
	crashPattern      = regexp.MustCompile(`(?m)^crash (.*)$`)
)

// Log is the crash output of the process. It is safe for concurrent use. A nil Log records nothing.
type Log struct {
	file        *os.File
	recordCount atomic.Int64
	// crashes lists the stores that have ended the preceding processes, since one ended for another reason.
	crashes    []string
	isReported atomic.Bool
	openTime   time.Time
}

// Open reads the file at path, which it creates if necessary, and removes all but the list of crashes.
func Open(path string) (*Log, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	l := &Log{file: file, crashes: listCrashes(string(content)), openTime: time.Now()}
	err = errors.Join(err, l.resetFile(), enableTracebackLabels(), debug.SetCrashOutput(file, debug.CrashOptions{}))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return l, nil
}

// enableTracebackLabels uses the environment, because go.mod does not accept this setting.
func enableTracebackLabels() error {
	return os.Setenv("GODEBUG", strings.TrimPrefix(os.Getenv("GODEBUG")+",tracebacklabels=1", ","))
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
	stack := stackPattern.FindString(content)
	hasOtherCause := dumpPattern.MatchString(content) || allocationPattern.MatchString(stack)
	if hasOtherCause || !strings.Contains(stack, pebblePackage) {
		return ""
	}
	if label := labelPattern.FindStringSubmatch(stack); label != nil {
		decoded, _ := hex.DecodeString(label[1]) // A truncated label names no store.
		return string(decoded)
	}
	directoriesByID := map[string]string{}
	for _, record := range recordPattern.FindAllStringSubmatch(content, -1) {
		directoriesByID[record[1]] = record[2]
	}
	for _, goroutine := range goroutinePattern.FindAllStringSubmatch(stack, -1) {
		if directory, found := directoriesByID[goroutine[1]]; found {
			return directory
		}
	}
	return ""
}

// LabelGoroutine attributes a crash within Pebble to the store in directory, if it occurs on
// the calling goroutine or on a later descendant. It replaces the goroutine's profiler labels.
func (l *Log) LabelGoroutine(directory string) {
	if l != nil {
		labels := pprof.Labels(directoryLabel, hex.EncodeToString([]byte(directory)))
		pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), labels))
	}
}

// RecordJob is LabelGoroutine for a flush or compaction. It ignores errors, which only lose the attribution.
func (l *Log) RecordJob(directory string) {
	if l == nil {
		return
	}
	l.LabelGoroutine(directory)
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
// It reports a store with several crashes for some minutes, since another would stop the other stores again.
func (l *Log) TakeCrash(directory string) bool {
	if l == nil {
		return false
	}
	first := slices.Index(l.crashes, directory)
	if first == len(l.crashes)-1 && first >= 0 {
		return !l.isReported.Swap(true)
	}
	isOtherStore := func(crashed string) bool { return crashed != directory }
	crashCount := len(slices.DeleteFunc(slices.Clone(l.crashes), isOtherStore))
	return crashCount > 1 && time.Since(l.openTime) < minClosureDuration<<min(crashCount-2, maxClosureDoublingCount)
}

// Close ends the recording.
func (l *Log) Close() error {
	return errors.Join(debug.SetCrashOutput(nil, debug.CrashOptions{}), l.file.Close())
}
