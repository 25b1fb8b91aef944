package cell

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

func TestPauseWithholdsGarbageDespiteTheLongestGracePeriod(t *testing.T) {
	settings := &cellindexv1.RetentionSettings{GarbagePaused: true, GarbageGracePeriod: durationpb.New(math.MaxInt64)}
	var retention Retention
	retention.initialize(newCellSettings(settings), time.Hour)
	require.GreaterOrEqual(t, retention.getGarbageDelay(&ownership.Record{}, time.Hour), indefiniteGarbageDelay)
}
