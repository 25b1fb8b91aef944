package bucketfile

import (
	"bufio"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// line is a version and its position in the input, from 1.
type line struct {
	*cellindexv1.ObjectVersion
	number int64
}

// compareLines orders by key and then newest first.
func compareLines(a, b line) int {
	switch order := strings.Compare(a.Key, b.Key); {
	case order != 0:
		return order
	case a.IsLatest && !b.IsLatest:
		return -1
	case b.IsLatest && !a.IsLatest:
		return +1
	}
	return cmp.Or(
		cmp.Compare(a.NewerVersionCount, b.NewerVersionCount),
		cmp.Compare(b.LastModifiedMs, a.LastModifiedMs),
		cmp.Compare(a.number, b.number))
}

// runFile is the temporary file of an external merge sort. A line is stored as its
// number (8 bytes), the size of its version (4 bytes) and that version.
type runFile struct {
	file *os.File

	mutex sync.Mutex
	// runEnds holds the offset after each sorted run.
	runEnds []int64
	size    int64
}

const lineHeaderSize = 12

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
func (f *runFile) addRun(lines []line) error {
	slices.SortFunc(lines, compareLines)
	var encoded []byte
	for _, next := range lines {
		version, err := next.MarshalVT()
		if err != nil {
			return err
		}
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(next.number))
		encoded = append(binary.BigEndian.AppendUint32(encoded, uint32(len(version))), version...)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, err := f.file.Write(encoded); err != nil {
		return fmt.Errorf("sort the input in the directory that TMPDIR selects: %w", err)
	}
	f.size += int64(len(encoded))
	f.runEnds = append(f.runEnds, f.size)
	return nil
}

// mergeRuns is an iterator over all lines in order.
func (f *runFile) mergeRuns(yield func(line, error) bool) {
	var readers runHeap
	var start int64
	for _, end := range f.runEnds {
		// A reader that has no line yet sorts first, so the loop below advances it.
		input := bufio.NewReader(io.NewSectionReader(f.file, start, end-start))
		readers, start = append(readers, &runReader{input: input, current: line{&cellindexv1.ObjectVersion{}, 0}}), end
	}
	for len(readers) > 0 {
		first := readers[0]
		if first.current.number != 0 && !yield(first.current, nil) {
			return
		}
		err := first.readLine()
		switch {
		case err == nil:
			heap.Fix(&readers, 0)
		case errors.Is(err, io.EOF):
			heap.Pop(&readers)
		default:
			yield(line{}, err)
			return
		}
	}
}

type runReader struct {
	input   *bufio.Reader
	current line
}

// readLine returns io.EOF after the last line.
func (r *runReader) readLine() error {
	var header [lineHeaderSize]byte
	if _, err := io.ReadFull(r.input, header[:]); err != nil {
		return err
	}
	encoded := make([]byte, binary.BigEndian.Uint32(header[8:]))
	if _, err := io.ReadFull(r.input, encoded); err != nil {
		return err
	}
	r.current = line{&cellindexv1.ObjectVersion{}, int64(binary.BigEndian.Uint64(header[:]))}
	return r.current.UnmarshalVT(encoded)
}

// runHeap is a heap.Interface, whose signatures require the type any.
type runHeap []*runReader

func (h *runHeap) Len() int           { return len(*h) }
func (h *runHeap) Less(i, j int) bool { return compareLines((*h)[i].current, (*h)[j].current) < 0 }
func (h *runHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *runHeap) Push(reader any)    { *h = append(*h, reader.(*runReader)) }

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
