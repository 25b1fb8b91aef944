package kv

import "slices"

// A ReadSet that is full grows by at least these.
const minAddedDependencyCount, minAddedKeySize = 8, 1 << 10

// Dependency is a range of keys on which a result depends.
type Dependency struct {
	Range
	// If valuePrefix is set, the range is one key, and any value that begins with it gives the same result.
	valuePrefix []byte
	// keyHash is the hashKey of Start if the range is that one key, and otherwise 0.
	keyHash uint64
}

// ReadSet is a Reader that records the keys on which its results depend, absent keys included.
type ReadSet struct {
	reader Reader
	// dependencies[takenCount:] have not been taken.
	dependencies []Dependency
	takenCount   int
	// keys backs the ranges of dependencies.
	keys []byte
}

// NewReadSet returns an empty set that reads from reader, with space for about readCount reads of objects.
func NewReadSet(reader Reader, readCount int) *ReadSet {
	// A read of an absent key has three dependencies, and one of a present key has one.
	const keyBytesPerRead, spareReadCount = 96, 3
	readCount += readCount/4 + spareReadCount
	return &ReadSet{
		reader:       reader,
		dependencies: make([]Dependency, 0, readCount),
		keys:         make([]byte, 0, readCount*keyBytesPerRead),
	}
}

// TakeDependencies returns the keys that were read since its previous call. All iterators must be closed.
func (s *ReadSet) TakeDependencies() []Dependency {
	taken := s.dependencies[s.takenCount:]
	s.takenCount = len(s.dependencies)
	return taken
}

// AddKey records a key that was read from the same state by other means.
func (s *ReadSet) AddKey(key []byte) {
	successor := s.copySuccessor(key)
	s.addDependency(Dependency{Range: Range{Start: successor[:len(key)], End: successor}, keyHash: hashKey(key)})
}

// NarrowLastGet records that the result uses only valuePrefix of the value that the
// preceding call, a Get, has returned. It retains valuePrefix.
func (s *ReadSet) NarrowLastGet(valuePrefix []byte) {
	s.dependencies[len(s.dependencies)-1].valuePrefix = valuePrefix
}

// addDependency, like copySuccessor, does not copy what was taken from a full buffer.
func (s *ReadSet) addDependency(added Dependency) {
	if len(s.dependencies) == cap(s.dependencies) {
		s.dependencies, s.takenCount = slices.Grow(s.dependencies[s.takenCount:], minAddedDependencyCount), 0
	}
	s.dependencies = append(s.dependencies, added)
}

func (s *ReadSet) copySuccessor(key []byte) []byte {
	if len(s.keys)+len(key) >= cap(s.keys) {
		s.keys = make([]byte, 0, len(key)+minAddedKeySize)
	}
	offset := len(s.keys)
	s.keys = append(append(s.keys, key...), 0)
	return s.keys[offset:]
}

// IngestionEpoch serves GetIngestionEpoch.
func (s *ReadSet) IngestionEpoch() uint64 { return GetIngestionEpoch(s.reader) }

// Get implements Reader.
func (s *ReadSet) Get(key []byte) ([]byte, bool, error) {
	s.AddKey(key)
	return s.reader.Get(key)
}

// NewIterator implements Reader. The set includes a scan once its iterator is closed.
func (s *ReadSet) NewIterator(bounds Range) (Iterator, error) {
	return s.openIterator(Reader.NewIterator, bounds)
}

// NewCachedIterator implements ScanCacher.
func (s *ReadSet) NewCachedIterator(bounds Range) (Iterator, error) {
	return s.openIterator(NewCachedIterator, bounds)
}

func (s *ReadSet) openIterator(open func(Reader, Range) (Iterator, error), bounds Range) (Iterator, error) {
	iterator, err := open(s.reader, bounds)
	if err != nil {
		return nil, err
	}
	return &recordingIterator{Iterator: iterator, set: s, end: s.copySuccessor(bounds.End)[:len(bounds.End)]}, nil
}

// recordingIterator adds one range per seek, from the sought key through the last key reached.
type recordingIterator struct {
	Iterator
	set *ReadSet
	// start is nil before the first seek. end is that of the iterator's bounds.
	start, end []byte
	isValid    bool
}

func (i *recordingIterator) SeekGE(key []byte) bool {
	i.recordScan()
	i.start = i.set.copySuccessor(key)[:len(key)]
	i.isValid = i.Iterator.SeekGE(key)
	return i.isValid
}

func (i *recordingIterator) Next() bool {
	i.isValid = i.Iterator.Next()
	return i.isValid
}

func (i *recordingIterator) Close() error {
	i.recordScan()
	return i.Iterator.Close()
}

func (i *recordingIterator) recordScan() {
	if i.start == nil {
		return
	}
	scanned := Range{Start: i.start, End: i.end}
	if i.isValid {
		scanned.End = i.set.copySuccessor(i.Key())
	}
	i.set.addDependency(Dependency{Range: scanned})
	i.start = nil
}
