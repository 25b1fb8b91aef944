package devcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/atomicfile"
)

const (
	controlNodeCount = 3
	maxNodeCount     = 1000
	layoutFile       = "layout.json"
)

// Layout is the shape of a region. It is fixed once the region is initialized.
type Layout struct {
	// NodeCount excludes the control-only nodes.
	NodeCount int `json:"nodes"`
	RackCount int `json:"racks"`
	// ZoneCount is 0 for a region without zones.
	ZoneCount int `json:"zones"`
	CellCount int `json:"cells"`
	// BasePort is the router's port; each node takes the next two. 0 selects
	// the region's previous ports, or free ones.
	BasePort           int           `json:"base_port"`
	GarbageGracePeriod time.Duration `json:"garbage_grace_period"`
}

// DefaultLayout is small, and still has room to drain a node.
var DefaultLayout = Layout{NodeCount: 6, RackCount: 3, CellCount: 8, BasePort: 7000, GarbageGracePeriod: time.Hour}

// LoadLayout returns the layout of the region in directory, and whether one has been initialized there.
func LoadLayout(directory string) (layout Layout, found bool, err error) {
	path := filepath.Join(directory, layoutFile)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Layout{}, false, nil
	}
	if err := cmp.Or(err, json.Unmarshal(content, &layout)); err != nil {
		return Layout{}, false, fmt.Errorf("load %s: %w", path, err)
	}
	return layout, true, nil
}

func writeJSON[T any](path string, value T) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(vfs.Default, path, append(content, '\n'))
}

// Validate checks what "cellindex init" does not.
func (l Layout) Validate() error {
	switch maxBasePort := math.MaxUint16 + 1 - l.countPorts(); {
	case l.NodeCount < 3 || l.NodeCount > maxNodeCount:
		return fmt.Errorf("node count is %d, expected 3 to %d", l.NodeCount, maxNodeCount)
	case l.RackCount < 1 || l.RackCount > l.NodeCount:
		return fmt.Errorf("rack count is %d, expected 1 to the node count, %d", l.RackCount, l.NodeCount)
	case l.ZoneCount < 0 || l.ZoneCount > l.RackCount:
		return fmt.Errorf("zone count is %d, expected 0 to the rack count, %d", l.ZoneCount, l.RackCount)
	case l.CellCount < 1:
		return fmt.Errorf("cell count is %d, expected at least 1", l.CellCount)
	case l.BasePort < 0 || l.BasePort > maxBasePort:
		return fmt.Errorf("base port is %d, expected 0 to %d", l.BasePort, maxBasePort)
	default:
		return nil
	}
}

// FindZone returns the zone of the rack named rack-N. The racks are assigned to the zones round-robin.
func (l Layout) FindZone(rack string) string {
	var number int
	if _, err := fmt.Sscanf(rack, "rack-%d", &number); err != nil || l.ZoneCount == 0 {
		return ""
	}
	return fmt.Sprint("zone-", (number-1)%l.ZoneCount+1)
}

func (l Layout) countPorts() int { return 1 + 2*(l.NodeCount+controlNodeCount) }

func (l Layout) String() string {
	return fmt.Sprintf("%d nodes, %d racks, %d zones, %d cells, base port %d and garbage grace period %v",
		l.NodeCount, l.RackCount, l.ZoneCount, l.CellCount, l.BasePort, l.GarbageGracePeriod)
}
