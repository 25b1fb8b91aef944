package resources

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestReadMemoryBytesTakesTheLowestLimit(t *testing.T) {
	root := fstest.MapFS{}
	for _, step := range []struct {
		file, content string
		expected      int64
	}{
		{"proc/self/cgroup", "2:memory:/node\n1:cpu:/\n0::/system.slice/cellindex.service\n", fallbackMemoryBytes},
		{"proc/meminfo", "MemTotal:       16777216 kB\nMemFree: 1 kB\n", 16 << 30},
		{"sys/fs/cgroup/system.slice/cellindex.service/memory.max", "max\n", 16 << 30},
		{"sys/fs/cgroup/system.slice/memory.max", "8589934592\n", 8 << 30},
		{"sys/fs/cgroup/system.slice/cellindex.service/memory.high", "4294967296\n", 4 << 30},
		{"sys/fs/cgroup/memory/memory.limit_in_bytes", "1073741824\n", 1 << 30},
		{"sys/fs/cgroup/memory/node/memory.limit_in_bytes", "536870912\n", 512 << 20},
	} {
		root[step.file] = &fstest.MapFile{Data: []byte(step.content)}
		require.Equal(t, step.expected, readMemoryBytes(root), step.file)
	}
}

func TestChooseGCPercentKeepsGrowthWithinTheHeadroom(t *testing.T) {
	for liveBytes, expected := range map[int64]int{0: 800, 64 << 20: 800, 65 << 20: 400, 512 << 20: 100, 4 << 30: 50} {
		require.Equal(t, expected, chooseGCPercent(liveBytes, 512<<20), "liveBytes=%d", liveBytes)
	}
}
