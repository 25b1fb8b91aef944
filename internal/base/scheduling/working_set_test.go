package scheduling

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkingSet_LoadsEachCacheLineOfItsObjectsAndNothingElse(t *testing.T) {
	memory := bytes.Repeat([]byte{100}, 4*maxObjectSize)
	object := (*[3 * cacheLineSize]byte)(memory[8:])
	large := memory[maxObjectSize:][:2*maxObjectSize]
	copy(object[:], bytes.Repeat([]byte{1}, len(object)))
	copy(large, bytes.Repeat([]byte{2}, maxObjectSize))

	var set WorkingSet
	set.AddPointer(reflect.ValueOf(object))
	require.EqualValues(t, 4, set.Prefetch(), "an object that is not aligned has one further line")
	set.AddBuffer(large, len(large))
	require.EqualValues(t, 4+2*(maxObjectSize/cacheLineSize+1), set.Prefetch())
}

func TestWorkingSet_IgnoresValuesWithoutATargetAndObjectsBeyondItsCapacity(t *testing.T) {
	var set WorkingSet
	for _, value := range []reflect.Value{
		{}, reflect.ValueOf(7), reflect.ValueOf((*int)(nil)), reflect.ValueOf(&struct{}{}),
		reflect.ValueOf(new(error)).Elem(),
	} {
		set.AddPointer(value)
	}
	set.AddBuffer(nil, 1)
	set.AddClosure(nil)
	require.Zero(t, set.CountObjects())

	for range maxObjectCount + 1 {
		set.AddBuffer([]byte{1}, 2)
	}
	require.EqualValues(t, maxObjectCount, set.Prefetch())
}
