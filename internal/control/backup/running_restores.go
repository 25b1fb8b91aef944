package backup

import (
	"slices"
	"sync"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// runningRestores has the calls of RestoreBucket that this node directs. A cell cannot tell the time between
// two steps of a split bucket's restore from an interruption.
type runningRestores struct {
	mutex    sync.Mutex
	requests []*cellindexv1.RestoreBucketRequest
}

func (r *runningRestores) addRequest(request *cellindexv1.RestoreBucketRequest) (remove func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requests = append(r.requests, request)
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		index := slices.Index(r.requests, request)
		r.requests = slices.Delete(r.requests, index, index+1)
	}
}

// ListRunningRestores returns peerpb.NodeReport.RunningRestores. The caller must not modify the requests.
func (s *Service) ListRunningRestores() []*cellindexv1.RestoreBucketRequest {
	s.running.mutex.Lock()
	defer s.running.mutex.Unlock()
	return slices.Clone(s.running.requests)
}
