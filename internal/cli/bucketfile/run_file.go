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
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

// recordFormat orders and stores the records of a runFile.
type recordFormat[Record any] struct {
	compare func(a, b Record) int
	// encode appends to buffer. decode does not retain its argument.
	encode func(buffer []byte, record Record) ([]byte, error)
	decode func(encoded []byte) (Record, error)
}

// runFile is the temporary file of an external merge sort, which the system deletes
// however the process ends. Each record is preceded by its size, as a varint.
type runFile[Record any] struct {
	format recordFormat[Record]
	file   *os.File

	mutex sync.Mutex
	// runEnds holds the offset after each sorted run.
	runEnds []int64
	size    int64
}

func createRunFile[Record any](format recordFormat[Record]) (*runFile[Record], error) {
	file, err := os.CreateTemp("", "cellindex-import-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &runFile[Record]{format: format, file: file}, nil
}

// addRun sorts and stores records. It is safe for concurrent use.
func (f *runFile[Record]) addRun(records []Record) (err error) {
	slices.SortFunc(records, f.format.compare)
	var run, encoded []byte
	for _, record := range records {
		encoded, err = f.format.encode(encoded[:0], record)
		if err != nil {
			return err
		}
		run = protowire.AppendBytes(run, encoded)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, err := f.file.Write(run); err != nil {
		return fmt.Errorf("sort the input in the directory that TMPDIR selects: %w", err)
	}
	if len(run) > 0 {
		f.size += int64(len(run))
		f.runEnds = append(f.runEnds, f.size)
	}
	return nil
}

// mergeRuns is an iterator over all records in order.
func (f *runFile[Record]) mergeRuns(yield func(Record, error) bool) {
	runs := &runHeap[Record]{compare: f.format.compare}
	var start int64
	for _, end := range f.runEnds {
		input := bufio.NewReader(io.NewSectionReader(f.file, start, end-start))
		reader := &runReader[Record]{input: input, decode: f.format.decode}
		if err := reader.readRecord(); err != nil {
			yield(reader.current, err)
			return
		}
		heap.Push(runs, reader)
		start = end
	}
	for runs.Len() > 0 && yield(runs.readers[0].current, nil) {
		switch err := runs.readers[0].readRecord(); {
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

type runReader[Record any] struct {
	input   *bufio.Reader
	decode  func([]byte) (Record, error)
	buffer  []byte
	current Record
}

// readRecord returns io.EOF after the last record.
func (r *runReader[Record]) readRecord() error {
	size, err := binary.ReadUvarint(r.input)
	if err != nil {
		return err
	}
	r.buffer = slices.Grow(r.buffer[:0], int(size))[:size]
	if _, err := io.ReadFull(r.input, r.buffer); err != nil {
		return err
	}
	r.current, err = r.decode(r.buffer)
	return err
}

// runHeap is a heap.Interface, whose signatures require the type any.
type runHeap[Record any] struct {
	readers []*runReader[Record]
	compare func(a, b Record) int
}

func (h *runHeap[Record]) Len() int      { return len(h.readers) }
func (h *runHeap[Record]) Swap(i, j int) { h.readers[i], h.readers[j] = h.readers[j], h.readers[i] }
func (h *runHeap[Record]) Push(reader any) {
	h.readers = append(h.readers, reader.(*runReader[Record]))
}

func (h *runHeap[Record]) Less(i, j int) bool {
	return h.compare(h.readers[i].current, h.readers[j].current) < 0
}

func (h *runHeap[Record]) Pop() any {
	last := h.readers[len(h.readers)-1]
	h.readers = h.readers[:len(h.readers)-1]
	return last
}
