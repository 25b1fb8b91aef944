package kv

import "cmp"

// interruptionPeriod is the number of iterator steps between two checks.
const interruptionPeriod = 1024

// InterruptibleReader ends the scans of a Reader with the first error of Check.
type InterruptibleReader struct {
	Reader
	// Check is called after every 1,024 steps of all iterators together.
	Check     func() error
	stepCount int
}

// NewIterator implements Reader.
func (r *InterruptibleReader) NewIterator(bounds Range) (Iterator, error) {
	iterator, err := r.Reader.NewIterator(bounds)
	if err != nil {
		return nil, err
	}
	return &interruptibleIterator{Iterator: iterator, reader: r}, nil
}

type interruptibleIterator struct {
	Iterator
	reader *InterruptibleReader
	err    error
}

func (i *interruptibleIterator) mayStep() bool {
	if i.reader.stepCount++; i.err == nil && i.reader.stepCount%interruptionPeriod == 0 {
		i.err = i.reader.Check()
	}
	return i.err == nil
}

func (i *interruptibleIterator) SeekGE(key []byte) bool { return i.mayStep() && i.Iterator.SeekGE(key) }

func (i *interruptibleIterator) Next() bool { return i.mayStep() && i.Iterator.Next() }

func (i *interruptibleIterator) Close() error { return cmp.Or(i.Iterator.Close(), i.err) }
