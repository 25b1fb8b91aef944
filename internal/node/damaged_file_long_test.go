//go:build long

package node

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/atomicfile"
)

// TestNodeRecoversFromDamageToAnyOneFile damages a randomly chosen file in each round.
func TestNodeRecoversFromDamageToAnyOneFile(t *testing.T) {
	const roundCount = 40
	for name, damage := range map[string]func(content []byte, offset int) []byte{
		"bit flip":   func(content []byte, offset int) []byte { content[offset] ^= 1; return content },
		"zeros":      func(content []byte, offset int) []byte { clear(content[offset:]); return content },
		"truncation": func(content []byte, offset int) []byte { return content[:offset] },
		"deletion":   nil,
	} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, 1, func(t *testing.T, r *testRegion) {
				var keys []string
				for range roundCount {
					keys = append(keys, time.Now().Format(time.RFC3339Nano))
					require.NoError(t, r.putObject(testCell, keys[len(keys)-1]))
					r.b.powerOff()
					r.b.damageRandomFile(damage)
					r.b.start()

					r.waitUntil("all replicas are equal", func() bool {
						r.waitUntilHealthy()
						return r.scrubCell(testCell).Consistent
					})
					r.requireKeys(testCell, keys...)
				}
			})
		})
	}
}

// damageRandomFile deletes the file if damage is nil.
func (m *testMachine) damageRandomFile(damage func(content []byte, offset int) []byte) {
	t, filePaths := m.region.t, m.listFiles("/data")
	filePath := filePaths[rand.N(len(filePaths))]
	content := m.readFile(filePath)
	if damage == nil || len(content) == 0 {
		t.Logf("deleting %s", filePath)
		require.NoError(t, m.disk.Remove(filePath))
		return
	}
	// Most of a log segment is unused.
	offset := rand.N(min(len(content), 4096))
	t.Logf("damaging %s at offset %d of %d", filePath, offset, len(content))
	require.NoError(t, atomicfile.Write(m.disk, filePath, damage(content, offset)))
}
