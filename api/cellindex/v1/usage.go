package cellindexv1

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// MaxStorageClassCount bounds GetBucketUsageResponse.StorageClasses, which is empty for a bucket with more.
const MaxStorageClassCount = 1000

// LacksStorageClasses reports whether the versions' division by storage class is unknown.
func (m *GetBucketUsageResponse) LacksStorageClasses() bool {
	return len(m.GetStorageClasses()) == 0 && m.GetObjectCount()+m.GetNoncurrentVersionCount() > 0
}

// AddPartition adds the counts of another partition of the bucket to m.
func (m *GetBucketUsageResponse) AddPartition(other *GetBucketUsageResponse) {
	isUnknown := m.LacksStorageClasses() || other.LacksStorageClasses()
	if addCounts(m, other); isUnknown {
		m.StorageClasses = nil
		return
	}
	for _, added := range other.StorageClasses {
		index, found := slices.BinarySearchFunc(m.StorageClasses, added, func(a, b *StorageClassUsage) int {
			return strings.Compare(a.StorageClass, b.StorageClass)
		})
		if !found {
			empty := &StorageClassUsage{StorageClass: added.StorageClass}
			m.StorageClasses = slices.Insert(m.StorageClasses, index, empty)
		}
		addCounts(m.StorageClasses[index], added)
	}
	if len(m.StorageClasses) > MaxStorageClassCount {
		m.StorageClasses = nil
	}
}

func addCounts[M proto.Message](sum, added M) {
	total := sum.ProtoReflect()
	for field, value := range added.ProtoReflect().Range {
		if field.Kind() == protoreflect.Int64Kind {
			total.Set(field, protoreflect.ValueOfInt64(total.Get(field).Int()+value.Int()))
		}
	}
}
