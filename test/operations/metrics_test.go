package operations

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/security"
)

// testMetrics checks that the alert rules use only metrics that a leader exports.
func (r *secureRegion) testMetrics(t *testing.T) {
	r.RequireCLI("bucket", "create", "acme/photos")
	var exported string
	r.WaitUntil(func(region *cellindexv1.RegionStatus) bool {
		if leader := region.Cells[0].Leader; leader != "" {
			_, exported = r.fetchPage(t, r.FindNode(leader), security.RoleViewer, "/metrics")
		}
		return strings.Contains(exported, `cellindex_cell_buckets{cell="cell-001"}`)
	})
	_, regionMetrics := r.fetchPage(t, r.node, security.RoleViewer, "/region/metrics")
	rules, err := os.ReadFile("../../deploy/alerts.yaml")
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`cellindex_\w+`).FindAllString(string(rules), -1) {
		// The incident tests cover the metric that a healthy region lacks.
		if name != "cellindex_region_problem" {
			require.Contains(t, exported+regionMetrics, "# TYPE "+name+" ")
		}
	}
	require.NotContains(t, exported, "acme")
	problems, err := promlint.New(strings.NewReader(exported)).Lint()
	require.NoError(t, err)
	require.Empty(t, problems)
}
