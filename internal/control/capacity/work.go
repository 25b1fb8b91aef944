package capacity

import (
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/control/placement"
)

// The seconds of a reference core that a cell cannot measure itself.
const (
	// callSeconds covers receiving and answering one call.
	callSeconds = 60e-6
	// proposalSeconds covers evaluating one write and sending it to the followers.
	proposalSeconds = 100e-6
	// applySeconds covers logging, applying and compacting one write on one replica.
	applySeconds = 80e-6
)

// EstimateCellWork returns the work of a cell whose leader would answer every read. It
// therefore does not fall when an overloaded leader passes reads to its followers.
func EstimateCellWork(load *peerpb.CellLoad) placement.Work {
	leaderReads := max(1, load.GetReadsPerSecond()-load.GetFollowerReadsPerSecond())
	readCores := load.GetReadCores() * (1 + load.GetFollowerReadsPerSecond()/leaderReads)
	return estimateWork(load.GetReadsPerSecond(), load.GetWritesPerSecond(), readCores)
}

// EstimateBucketWork returns the work of a cell that would hold only this bucket.
func EstimateBucketWork(load *peerpb.BucketLoad) placement.Work {
	return estimateWork(load.GetReadsPerSecond(), load.GetWritesPerSecond(), load.GetReadCores())
}

func estimateWork(readsPerSecond, writesPerSecond, readCores float64) placement.Work {
	return placement.Work{
		Leader: (readsPerSecond+writesPerSecond)*callSeconds + writesPerSecond*proposalSeconds + readCores,
		Voter:  writesPerSecond * applySeconds,
	}
}
