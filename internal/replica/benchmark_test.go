package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/replica/replicatest"
)

// The benchmarks make one call at a time, so nothing batches. With -cpu 1 they
// give the CPU time of all three replicas, without system calls.

func BenchmarkUnbatchedWrite(b *testing.B) {
	leader := replicatest.NewGroup(b, replicatest.Options{}).WaitForLeader().Replica()
	b.ReportAllocs()
	for b.Loop() {
		require.NoError(b, <-proposeIncrement(leader, "counter").result)
	}
}

func BenchmarkUnbatchedReadConfirmation(b *testing.B) {
	leader := replicatest.NewGroup(b, replicatest.Options{}).WaitForLeader().Replica()
	b.ReportAllocs()
	for b.Loop() {
		require.NoError(b, <-startRead(leader))
	}
}
