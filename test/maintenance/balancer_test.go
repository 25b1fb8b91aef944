package maintenance

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestHotBucketGetsACellOfItsOwn(t *testing.T) {
	s := startIdleScenario(t)
	client := s.NewClient()
	locate := func(bucket string) string {
		routingMap := routing.MustParseMap(client.Map())
		return routingMap.Lookup(routingMap.Hasher().Key("acme", bucket).Start()).Cell.String()
	}
	initialCell, neighbor := locate("hot"), "neighbor"
	for index := 0; locate(neighbor) != initialCell; index++ {
		neighbor = fmt.Sprint("neighbor-", index)
	}
	s.RequireCLI("bucket", "create", "acme/hot")
	s.RequireCLI("bucket", "create", "acme/"+neighbor)
	// A low limit makes the bucket hot on a machine of any speed.
	s.RequireCLI("automation", "cell-limits", "--calls-per-second", "2")

	var load sync.WaitGroup
	defer load.Wait()
	ctx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	load.Go(func() {
		for concurrent.Sleep(ctx, 5*time.Millisecond) {
			_, err := client.ListObjects(t.Context(), &cellindexv1.ListObjectsRequest{Account: "acme", Bucket: "hot"})
			assert.NoError(t, err)
		}
	})
	s.WaitUntil(func(status *cellindexv1.RegionStatus) bool {
		hasNewCell := len(status.Cells) > len(s.initial.Cells)
		return hasNewCell && strings.Contains(s.RequireCLI("operation", "list"), "succeeded")
	})
	require.NoError(t, client.RefreshMap(t.Context()))
	require.Contains(t, s.RequireCLI("bucket", "locate", "acme/hot"), "cell-005")
	require.Equal(t, initialCell, locate(neighbor))
}
