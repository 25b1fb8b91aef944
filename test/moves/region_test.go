// Package moves tests bucket moves on real processes, under a checked load.
package moves

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

const sourceCell, destinationCell routing.CellID = 1, 2

func TestMain(m *testing.M) { devtest.Main(m) }

type region struct {
	*devtest.Region
	t testing.TB
}

// locateBucket returns the cell of ACCOUNT/BUCKET in the map of a new client.
func (r region) locateBucket(bucket string) routing.CellID {
	connected := r.NewClient()
	defer connected.Close()
	account, name, _ := strings.Cut(bucket, "/")
	return connected.Locate(account, name)
}

func (r region) findBucketIn(cell routing.CellID, buckets []string) string {
	return buckets[slices.IndexFunc(buckets, func(bucket string) bool { return r.locateBucket(bucket) == cell })]
}

func (r region) startMove(bucket string, flags ...string) *cellindexv1.Move {
	output := r.RequireCLI(append([]string{"bucket", "move", bucket, "--no-wait", "--output", "json"}, flags...)...)
	move := &cellindexv1.Move{}
	require.NoError(r.t, protojson.Unmarshal([]byte(output), move))
	return move
}

func (r region) waitForState(id string, expected cellindexv1.Move_State) {
	r.t.Helper()
	r.waitUntil(id+" is "+expected.String(), func() bool {
		var listed cellindexv1.ListMovesResponse
		return protojson.Unmarshal([]byte(r.RunCLI("move", "list", "--output", "json").Stdout), &listed) == nil &&
			slices.ContainsFunc(listed.Moves, func(move *cellindexv1.Move) bool {
				return move.Id == id && move.State == expected
			})
	})
}

func (r region) waitUntil(description string, condition func() bool) {
	r.t.Helper()
	require.Eventually(r.t, condition, devtest.Timeout, 10*time.Millisecond, "waiting until %s", description)
}
