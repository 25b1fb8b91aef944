package capacity

import (
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/control/placement"
)

// The seconds of a reference core that a cell cannot measure itself. Only their
// ratios matter, because Model scales them to the utilization of each machine.
const (
	// callSeconds covers receiving and answering one call.
	callSeconds = 60e-6
	// proposalSeconds covers evaluating one write and sending it to the followers.
	proposalSeconds = 100e-6
	// applySeconds covers logging, applying and compacting one write on one replica.
	applySeconds = 80e-6
)

// EstimateCellWork divides the calls of a cell among its leader and its voterCount voters.
func EstimateCellWork(load *peerpb.CellLoad, voterCount int) placement.Work {
	followerReads := load.GetFollowerReadsPerSecond()
	leaderReads := max(0, load.GetReadsPerSecond()-followerReads)
	work := estimateWork(leaderReads, load.GetWritesPerSecond(), load.GetReadCores())
	readSeconds := callSeconds + load.GetReadCores()/max(leaderReads, 1)
	followerWork := followerReads * readSeconds / float64(max(voterCount-1, 1))
	return placement.Work{Leader: max(0, work.Leader-followerWork), Voter: work.Voter + followerWork}
}

// EstimateBucketWork returns the work of a cell that would hold only this bucket.
func EstimateBucketWork(load *peerpb.BucketLoad) placement.Work {
	return estimateWork(load.GetReadsPerSecond(), load.GetWritesPerSecond(), load.GetReadCores())
}

// EstimateDemand returns the reference cores that a leader needs to answer all of load itself.
func EstimateDemand(load *peerpb.CellLoad) float64 {
	return estimateWork(load.GetReadsPerSecond(), load.GetWritesPerSecond(), load.GetReadCores()).Total()
}

func estimateWork(readsPerSecond, writesPerSecond, readCores float64) placement.Work {
	return placement.Work{
		Leader: (readsPerSecond+writesPerSecond)*callSeconds + writesPerSecond*proposalSeconds + readCores,
		Voter:  writesPerSecond * applySeconds,
	}
}
