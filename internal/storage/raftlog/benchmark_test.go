package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// BenchmarkSync syncs one entry at a time on the real disk.
func BenchmarkSync(b *testing.B) {
	log, err := Create(vfs.Default, b.TempDir())
	require.NoError(b, err)
	defer log.Close()
	entry := &raftpb.Entry{Index: new(uint64(0)), Data: make([]byte, 400)}
	for b.Loop() {
		*entry.Index++
		log.Append(nil, []*raftpb.Entry{entry})
		require.NoError(b, log.Sync())
		require.NoError(b, log.Truncate(*entry.Index))
	}
}
