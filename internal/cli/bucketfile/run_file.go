package bucketfile

import (
	"bufio"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

// runFile is the temporary file of an external merge sort, which the system deletes
// however the process ends. Each line is preceded by its size, as a varint.
type runFile struct {
	file *os.File

	mutex sync.Mutex
	runs  []sortedRun
	size  int64
}

// linesPerMark bounds the lines that a reader of a key range skips in each run.
const linesPerMark = 4096

type sortedRun struct {
	// marks has every linesPerMark-th line, from the first.
	marks []runMark
	end   int64
}

type runMark struct {
	key    string
	offset int64
}

// findOffset returns that of a line which precedes all with startKey or a later key, or of the first line.
func (r *sortedRun) findOffset(startKey string) int64 {
	next, _ := slices.BinarySearchFunc(r.marks, startKey, func(mark runMark, key string) int {
		return strings.Compare(mark.key, key)
	})
	return r.marks[max(next-1, 0)].offset
}

func createRunFile() (*runFile, error) {
	file, err := os.CreateTemp("", "cellindex-import-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &runFile{file: file}, nil
}

// addRun sorts and stores lines. It is safe for concurrent use.
func (f *runFile) addRun(lines []*line) error {
	slices.SortFunc(lines, compareLines)
	var run []byte
	var marks []runMark
	for i, next := range lines {
		if i%linesPerMark == 0 {
			marks = append(marks, runMark{next.Key, int64(len(run))})
		}
		size := next.SizeVT()
		run = append(protowire.AppendVarint(run, uint64(size)), make([]byte, size)...)
		if _, err := next.MarshalToSizedBufferVT(run); err != nil { // It fills the end of its buffer.
			return err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, err := f.file.Write(run); err != nil {
		return fmt.Errorf("sort the input in the directory that TMPDIR selects: %w", err)
	}
	if len(run) > 0 {
		for i := range marks {
			marks[i].offset += f.size
		}
		f.size += int64(len(run))
		f.runs = append(f.runs, sortedRun{marks, f.size})
	}
	return nil
}

// mergeRuns is an iterator over all lines in order.
func (f *runFile) mergeRuns(yield func(*line, error) bool) { f.mergeFrom("", yield) }

// mergeFrom yields the lines from startKey on, after up to linesPerMark earlier ones of each run.
func (f *runFile) mergeFrom(startKey string, yield func(*line, error) bool) {
	runs := &runHeap{}
	for _, run := range f.runs {
		start := run.findOffset(startKey)
		input := bufio.NewReader(io.NewSectionReader(f.file, start, run.end-start))
		reader := &runReader{input: input}
		if err := reader.readLine(); err != nil {
			yield(reader.current, err)
			return
		}
		heap.Push(runs, reader)
	}
	for runs.Len() > 0 && yield(runs.readers[0].current, nil) {
		switch err := runs.readers[0].readLine(); {
		case err == nil:
			heap.Fix(runs, 0)
		case errors.Is(err, io.EOF):
			heap.Pop(runs)
		default:
			yield(runs.readers[0].current, err)
			return
		}
	}
}

type runReader struct {
	input   *bufio.Reader
	buffer  []byte
	current *line
}

// readLine returns io.EOF after the last line.
func (r *runReader) readLine() error {
	size, err := binary.ReadUvarint(r.input)
	if err != nil {
		return err
	}
	r.buffer = slices.Grow(r.buffer[:0], int(size))[:size]
	if _, err := io.ReadFull(r.input, r.buffer); err != nil {
		return err
	}
	r.current = &line{}
	return r.current.UnmarshalVT(r.buffer)
}

// runHeap is a heap.Interface, whose signatures require the type any.
type runHeap struct {
	readers []*runReader
}

func (h *runHeap) Len() int      { return len(h.readers) }
func (h *runHeap) Swap(i, j int) { h.readers[i], h.readers[j] = h.readers[j], h.readers[i] }
func (h *runHeap) Push(reader any) {
	h.readers = append(h.readers, reader.(*runReader))
}

func (h *runHeap) Less(i, j int) bool {
	return compareLines(h.readers[i].current, h.readers[j].current) < 0
}

func (h *runHeap) Pop() any {
	last := h.readers[len(h.readers)-1]
	h.readers = h.readers[:len(h.readers)-1]
	return last
}
