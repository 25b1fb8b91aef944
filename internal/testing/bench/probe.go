package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

const (
	// minProbeInterval is the least time between two probes of one cell.
	minProbeInterval = 200 * time.Millisecond
	// minCallsPerProbe limits the probes, each a read and a write, to 1% of the
	// workload's calls and 2% of the standard workload's writes.
	minCallsPerProbe = 200
	minOutageSeconds = 1
	probeName        = "probe"
)

// ProbeResult describes the probes of a run. Second.ImpairedCells holds their outcomes.
type ProbeResult struct {
	// Interval is the longest time between two probes of one cell.
	Interval time.Duration
	// CellAccounts holds the indexes of the accounts with a bucket or partition in each probed cell at the start.
	CellAccounts  map[routing.CellID][]int
	LongestOutage Outage
	// LastOutage ended last among those of at least minOutageSeconds. With a long Interval, an
	// outage is noticed late, so the longest one need not be the last to end.
	LastOutage Outage
}

func (r *ProbeResult) merge(other ProbeResult) {
	r.Interval = max(r.Interval, other.Interval)
	r.CellAccounts = mergeMaps(r.CellAccounts, other.CellAccounts)
	r.addOutage(other.LongestOutage)
	r.addOutage(other.LastOutage)
}

func (r *ProbeResult) addOutage(outage Outage) {
	if outage.Seconds > r.LongestOutage.Seconds {
		r.LongestOutage = outage
	}
	if outage.Seconds >= minOutageSeconds && outage.EndTime.After(r.LastOutage.EndTime) {
		r.LastOutage = outage
	}
}

// Outage is the time from the sending of a cell's oldest unanswered write probe
// until the cell next acknowledged one, or until the end of the run.
type Outage struct {
	Cell    routing.CellID `json:"cell"`
	Seconds float64        `json:"seconds"`
	EndTime time.Time      `json:"end_time"`
}

// prober sends a read and a write to each cell of a generator's share in turn. It
// reveals that a cell is impaired even for accounts that make no call at that time.
type prober struct {
	target   Target
	recorder *recorder
	timeout  time.Duration
	cells    []*probedCell

	// mutex guards the outages in result and each cell's times.
	mutex  sync.Mutex
	result ProbeResult
}

type probedCell struct {
	id routing.CellID
	// account owns the probe bucket in the cell.
	account string
	// outageStart is the send time of the first write since the last acknowledgement, or zero.
	outageStart time.Time
	// acknowledgedSendTime is the latest send time of an acknowledged write.
	acknowledgedSendTime time.Time
}

// newProber creates a bucket in each cell of config.Share that holds a part of the data set.
func newProber(ctx context.Context, target Target, recorder *recorder, config *RunConfig) (*prober, error) {
	p := &prober{target: target, recorder: recorder, timeout: config.Timeout}
	p.result.CellAccounts = listCellAccounts(recorder.attributor, config.Share)
	var calls []workload.Call
	isCovered, cellCount := map[routing.CellID]bool{}, len(p.result.CellAccounts)
	// The search is bounded because a cell may own only moved buckets.
	for i := 0; i < 100*cellCount*max(config.Share.Count, 1) && len(p.cells) < cellCount; i++ {
		account := fmt.Sprintf("%s-%d", probeName, i)
		cell := target.Locate(account, probeName)
		if isCovered[cell] || p.result.CellAccounts[cell] == nil {
			continue
		}
		isCovered[cell] = true
		p.cells = append(p.cells, &probedCell{id: cell, account: account})
		request := &cellindexv1.CreateBucketRequest{Account: account, Bucket: probeName}
		calls = append(calls, workload.Call{Request: request.Envelope(), Check: checkSetupCall})
	}
	p.result.Interval = ComputeProbeInterval(len(p.cells), config.getLowestRate())
	return p, runCalls(ctx, target, slices.Values(calls))
}

// ComputeProbeInterval returns the time between two probes of one cell.
func ComputeProbeInterval(cellCount int, callsPerSecond float64) time.Duration {
	intervalSeconds := float64(cellCount*minCallsPerProbe) / callsPerSecond
	return max(minProbeInterval, time.Duration(intervalSeconds*float64(time.Second)))
}

func listCellAccounts(attributor *attributor, share Share) map[routing.CellID][]int {
	cellAccounts := map[routing.CellID][]int{}
	for bucketIndex, bucket := range attributor.buckets {
		for _, cell := range attributor.listCells(bucketIndex) {
			if share.Contains(int(cell)) {
				cellAccounts[cell] = append(cellAccounts[cell], bucket.AccountIndex)
			}
		}
	}
	for cell, accounts := range cellAccounts {
		slices.Sort(accounts)
		cellAccounts[cell] = slices.Compact(accounts)
	}
	return cellAccounts
}

// run probes until end. Outages count from start.
func (p *prober) run(ctx context.Context, start, end time.Time) ProbeResult {
	var pending sync.WaitGroup
	for i, next := 0, time.Now(); len(p.cells) > 0 && next.Before(end) && concurrent.SleepUntil(ctx, next); i++ {
		cell := p.cells[i%len(p.cells)]
		if !next.Before(start) {
			p.beginOutage(cell)
		}
		p.sendProbe(cell, &pending)
		next = next.Add(p.result.Interval / time.Duration(len(p.cells)))
	}
	pending.Wait()
	for _, cell := range p.cells {
		p.endOutage(cell)
	}
	return p.result
}

func (p *prober) sendProbe(cell *probedCell, pending *sync.WaitGroup) {
	sentAt := time.Now()
	read := &cellindexv1.GetBucketRequest{Account: cell.account, Bucket: probeName}
	write := &cellindexv1.PutObjectRequest{Account: cell.account, Bucket: probeName, Key: probeName, Etag: probeName}
	for _, request := range []*cellindexv1.Request{read.Envelope(), write.Envelope()} {
		pending.Add(1)
		p.target.Submit(request, sentAt.Add(p.timeout), func(_ *cellindexv1.Response, err error) {
			defer pending.Done()
			if err != nil || time.Since(sentAt) > impairedLatency {
				p.recorder.recordImpairedCell(cell.id, sentAt, sentAt.Add(p.result.Interval))
			}
			if err == nil && request.IsMutation() {
				p.recordAcknowledgement(cell, sentAt)
			}
		})
	}
}

func (p *prober) recordAcknowledgement(cell *probedCell, sendTime time.Time) {
	p.endOutage(cell)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if sendTime.After(cell.acknowledgedSendTime) {
		cell.acknowledgedSendTime = sendTime
	}
}

// WaitForWriteProbes returns once each probed cell has acknowledged a write that was sent after
// this call, or with the error of ctx. It requires RunConfig.ProbeCells, and a concurrent RunAt.
func (p *PreparedRun) WaitForWriteProbes(ctx context.Context) error {
	for startTime := time.Now(); !p.probes.haveAllAcknowledged(startTime); {
		if !concurrent.Sleep(ctx, minProbeInterval) {
			return ctx.Err()
		}
	}
	return nil
}

func (p *prober) haveAllAcknowledged(sendTime time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !slices.ContainsFunc(p.cells, func(c *probedCell) bool { return c.acknowledgedSendTime.Before(sendTime) })
}

func (p *prober) beginOutage(cell *probedCell) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if cell.outageStart.IsZero() {
		cell.outageStart = time.Now()
	}
}

func (p *prober) endOutage(cell *probedCell) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !cell.outageStart.IsZero() {
		p.result.addOutage(Outage{cell.id, time.Since(cell.outageStart).Seconds(), time.Now()})
		cell.outageStart = time.Time{}
	}
}
