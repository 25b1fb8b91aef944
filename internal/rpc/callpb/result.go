package callpb

import (
	"iter"
	"strings"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/latency"
)

// The limits of Call.results, Call.overloaded_account and Call.unreachable_nodes. A node ignores the excess.
const (
	MaxResultCount          = 256
	MaxReportedAccountSize  = 256
	MaxUnreachableNodeCount = 16
)

// resultBits is the size of a Result within an element of Call.results. The bits above it are a count.
const resultBits = 24

// Method is the number of a method's field in cellindexv1.Request.
type Method uint8

var methodNames, methodsByName = indexMethods()

func indexMethods() (names [256]string, byName map[string]Method) {
	byName = make(map[string]Method)
	fields := (&cellindexv1.Request{}).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		method := Method(fields.Get(i).Number())
		names[method] = strings.TrimSuffix(string(fields.Get(i).Message().Name()), "Request")
		byName[names[method]] = method
	}
	return names, byName
}

// String returns "" for a method that this build does not know.
func (m Method) String() string { return methodNames[m] }

// Result is how a call ended for its caller, after routing and all retries.
type Result uint32

// NewResult describes a call. failure is REASON_UNSPECIFIED if the call was answered.
func NewResult(method string, failure cellindexv1.Error_Reason, duration time.Duration) Result {
	if failure != cellindexv1.Error_REASON_UNSPECIFIED {
		duration = 0
	}
	return Result(methodsByName[method]) | Result(latency.FindBucket(duration))<<8 | Result(uint8(failure))<<16
}

// Method returns the method of the call.
func (r Result) Method() Method { return Method(r) }

// Latency is 0 for a failed call.
func (r Result) Latency() latency.Bucket { return latency.Bucket(r >> 8) }

// Failure is REASON_UNSPECIFIED if the call was answered, even with an error such as NO_SUCH_KEY.
func (r Result) Failure() cellindexv1.Error_Reason { return cellindexv1.Error_Reason(r >> 16) }

// IsKnown reports whether this build knows the method, the latency and the failure of r.
func (r Result) IsKnown() bool {
	if r.Failure() == cellindexv1.Error_REASON_UNSPECIFIED {
		return r.Method().String() != "" && r.Latency() < latency.BucketCount
	}
	return r.Method().String() != "" && r.Latency() == 0 && cellindexv1.Error_Reason_name[int32(r.Failure())] != ""
}

// Results counts calls by Result, in the encoding of Call.results.
type Results []uint64

// Add counts one call, unless that would exceed MaxResultCount.
func (r *Results) Add(result Result) {
	for i, element := range *r {
		if Result(element%(1<<resultBits)) == result {
			(*r)[i] += 1 << resultBits
			return
		}
	}
	if len(*r) < MaxResultCount {
		*r = append(*r, 1<<resultBits|uint64(result))
	}
}

// All yields the results with their counts. It omits those that this build does not know,
// so the number of distinct results is bounded whatever clients send.
func (r Results) All() iter.Seq2[Result, uint64] {
	return func(yield func(Result, uint64) bool) {
		for _, element := range r[:min(len(r), MaxResultCount)] {
			if result := Result(element % (1 << resultBits)); result.IsKnown() && !yield(result, element>>resultBits) {
				return
			}
		}
	}
}
