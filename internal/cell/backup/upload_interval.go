package backup

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// The upload interval bounds the writes that are lost with every replica, and sets the
// number of requests to the store. The default is the minimum.
const (
	minUploadInterval = time.Second
	maxUploadInterval = time.Minute
)

func getUploadInterval(settings *cellindexv1.RetentionSettings) time.Duration {
	return cmp.Or(settings.GetUploadInterval().AsDuration(), minUploadInterval)
}

func validateUploadInterval(interval *durationpb.Duration) error {
	if actual := interval.AsDuration(); interval != nil && (actual < minUploadInterval || actual > maxUploadInterval) {
		return fmt.Errorf("upload interval is %v, expected %v to %v", actual, minUploadInterval, maxUploadInterval)
	}
	return nil
}
