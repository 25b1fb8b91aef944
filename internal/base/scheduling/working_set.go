package scheduling

import (
	"reflect"
	"unsafe"
)

const (
	cacheLineSize = 64
	// maxObjectCount is about the number of cache misses that a core can overlap.
	maxObjectCount = 24
	// maxObjectSize is the part of an object or buffer that is loaded.
	maxObjectSize = 1 << 10
)

// WorkingSet lists the objects that a task uses, so that their cache misses can overlap. A task that follows
// pointers waits for one miss at a time, and each can take 650 ns. See journal/cache-misses.md.
//
// It keeps the objects alive, and ignores those beyond its capacity. The zero value is empty.
type WorkingSet struct {
	count     int
	sizes     [maxObjectCount]uint16
	addresses [maxObjectCount]*byte
}

// CountObjects returns the number of objects in the set.
func (s *WorkingSet) CountObjects() int { return s.count }

// AddPointer adds the target of a pointer, which may be inside an interface. It ignores any other value.
func (s *WorkingSet) AddPointer(value reflect.Value) {
	if value.Kind() == reflect.Interface {
		value = value.Elem()
	}
	if value.Kind() == reflect.Pointer {
		s.addObject(value.UnsafePointer(), value.Type().Elem().Size())
	}
}

// AddBuffer adds the first size bytes of the capacity of buffer.
func (s *WorkingSet) AddBuffer(buffer []byte, size int) {
	s.addObject(unsafe.Pointer(unsafe.SliceData(buffer)), uintptr(min(cap(buffer), size)))
}

// AddClosure adds the start of the object that holds the captured variables of function.
func (s *WorkingSet) AddClosure(function func()) {
	s.addObject(*(*unsafe.Pointer)(unsafe.Pointer(&function)), 1)
}

func (s *WorkingSet) addObject(address unsafe.Pointer, size uintptr) {
	if address != nil && size > 0 && s.count < maxObjectCount {
		s.addresses[s.count], s.sizes[s.count] = (*byte)(address), uint16(min(size, maxObjectSize))
		s.count++
	}
}

// Prefetch loads the objects into the CPU's caches. Other goroutines may write to them meanwhile, because
// the result only keeps the compiler from removing the loads. The first pass overlaps the TLB misses.
//
//go:norace
//go:noinline
func (s *WorkingSet) Prefetch() (sum byte) {
	addresses := s.addresses[:s.count]
	for _, address := range addresses {
		sum += *address
	}
	for i, address := range addresses {
		for offset := int(s.sizes[i]) - 1; offset > 0; offset -= cacheLineSize {
			sum += *(*byte)(unsafe.Add(unsafe.Pointer(address), offset))
		}
	}
	return sum
}
