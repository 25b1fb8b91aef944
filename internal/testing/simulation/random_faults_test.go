package simulation

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/vokara/cellindex/internal/testing/faultnet"
)

const (
	stepCount           = 40
	maxActiveFaultCount = 4
	meanStepInterval    = 500 * time.Millisecond
	// witnessPeriod lets a node report its generation, or learn that it is outdated.
	witnessPeriod = 4 * time.Second
)

var regionShapes = []Config{
	{NodeCount: 3, CellCount: 2},
	{NodeCount: 4, CellCount: 2},
	{NodeCount: 5, CellCount: 2},
	{NodeCount: 6, CellCount: 2, ReplicaCount: 5},
}

// TestRandomFaults overlaps faults of every kind, without waiting for recovery in
// between. Once they end, the region must recover unattended and have lost nothing.
func TestRandomFaults(t *testing.T) { runSeeds(t, regionShapes, runRandomFaults) }

func runSeeds(t *testing.T, shapes []Config, test func(*testing.T, *Region)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			config := shapes[seed%uint64(len(shapes))]
			config.Seed = seed
			Run(t, config, test)
		})
	}
}

func runRandomFaults(t *testing.T, region *Region) {
	load := region.StartLoad(region.DataMachines()...)
	frontEnd := startFrontEnd(t, region)
	i := newInjector(region, append(load.Buckets(), account+"/"+bucket))
	// A move takes milliseconds, so only continuous moves are often interrupted.
	stopMoves := i.moveBucket(nil)
	i.injectFaults(stepCount)
	stopMoves()
	i.waitForOperations()

	load.RequireProgress()
	report := load.RequireValidHistory()
	frontEnd.requireFinalResolutions()
	// The first scrub finds the corruption that nothing has read yet.
	region.ScrubCells()
	region.RequireEqualReplicas()
	t.Logf("checked %+v", report.Total)
}

type injector struct {
	*Region
	kinds   []faultKind
	buckets []string
	writer  bulkWriter
	// dataLossMachine is the only machine that loses synced data, so that every
	// cell keeps a majority of its replicas.
	dataLossMachine *Machine
	active          []activeFault
}

type activeFault struct {
	description string
	end         func()
}

type faultKind struct {
	name string
	// inject starts a fault, usually in target, and returns the function that ends it.
	inject func(i *injector, target *Machine) (end func())
}

var faultKinds = []faultKind{
	{"kill", func(_ *injector, target *Machine) func() { target.Kill(); return target.Start }},
	{"shutdown", func(_ *injector, target *Machine) func() { target.Shutdown(); return target.Start }},
	{"power loss", func(_ *injector, target *Machine) func() { PowerOff(target); return target.Start }},
	{"region power loss", (*injector).cutRegionPower},
	{"isolation", (*injector).Isolate},
	{"deposition", (*injector).Depose},
	{"partition", (*injector).splitHosts},
	{"blocked links", func(i *injector, _ *Machine) func() { return i.BlockLinks(i.chooseLinks()) }},
	{"slow links", (*injector).delayLinks},
	{"connection resets", (*injector).resetConnections},
	{"clock jump", (*injector).stepClock},
	{"stalled disk", func(_ *injector, target *Machine) func() { return target.StallDisk() }},
	{"slow disk", func(i *injector, target *Machine) func() { return target.SlowDownSyncs(i.drawDelay()) }},
	{"all disks slow", func(i *injector, _ *Machine) func() { return i.SlowDownAllSyncs(i.drawDelay()) }},
	{"all processes paused", (*injector).pauseProcesses},
	{"full disk", func(_ *injector, target *Machine) func() { return target.FillDisk() }},
	{"disk errors", (*injector).failDiskOperations},
	{"wipe", func(i *injector, _ *Machine) func() { i.dataLossMachine.WipeDisk(); return i.dataLossMachine.Start }},
	{"corruption", (*injector).corruptDisk},
	{"rollback", (*injector).rollBackDisk},
	{"loss of the control nodes", (*injector).wipeControlNodes},
	{"write burst", func(i *injector, _ *Machine) func() { return i.writer.startBurst() }},
	{"moves", (*injector).moveBucket},
	{"drain", (*injector).drainNode},
	{"new cell", (*injector).addCell},
	{"cell removal", (*injector).removeCell},
	{"move cancellation", (*injector).cancelMoves},
	{"drain cancellation", (*injector).cancelDrains},
}

// newInjector returns an injector that moves buckets, which are ACCOUNT/BUCKET.
func newInjector(region *Region, buckets []string) *injector {
	i := &injector{
		Region:          region,
		kinds:           slices.Clone(faultKinds),
		buckets:         buckets,
		writer:          newBulkWriter(region),
		dataLossMachine: chooseRandomElement(region.Random, region.Machines),
	}
	if region.config.ZoneCount > 0 {
		for _, name := range slices.Sorted(maps.Keys(zoneFaults)) {
			inject := func(_ *injector, target *Machine) func() { return zoneFaults[name](region, target) }
			i.kinds = append(i.kinds, faultKind{name, inject})
		}
	}
	i.shortenRepairDelay()
	return i
}

func (i *injector) omitFaultKinds(names ...string) {
	i.kinds = slices.DeleteFunc(i.kinds, func(kind faultKind) bool { return slices.Contains(names, kind.name) })
}

// injectFaults starts or ends a random fault in each step, and then ends those that remain.
func (i *injector) injectFaults(stepCount int) {
	for range stepCount {
		if i.Random.IntN(maxActiveFaultCount) < len(i.active) {
			i.endFault(i.Random.IntN(len(i.active)))
		} else {
			i.startFault()
		}
		time.Sleep(time.Duration(i.Random.ExpFloat64() * float64(meanStepInterval)))
	}
	i.endAllFaults()
}

func (i *injector) startFault() {
	kind := chooseRandomElement(i.Random, i.kinds)
	target := chooseRandomElement(i.Random, slices.Concat(i.DataMachines(), i.Machines))
	description := fmt.Sprintf("%s (%s)", kind.name, target.Name)
	i.logger.Info("FAULT starts: " + description)
	i.active = append(i.active, activeFault{description, kind.inject(i, target)})
}

func (i *injector) endFault(index int) {
	ended := i.active[index]
	i.active = slices.Delete(i.active, index, index+1)
	i.logger.Info("FAULT ends: " + ended.description)
	ended.end()
}

func (i *injector) endAllFaults() {
	for len(i.active) > 0 {
		i.endFault(0)
	}
	i.StartAll()
}

// cutRegionPower first slows down most disks, so that a write which is acknowledged too
// early is still unsynced. It leaves target off, whose disk may be the only one to have it.
func (i *injector) cutRegionPower(target *Machine) (startTarget func()) {
	for _, machine := range i.Machines {
		if machine != target {
			defer machine.SlowDownSyncs(300 * time.Millisecond)()
		}
	}
	i.sleepUpTo(500 * time.Millisecond)
	PowerOff(i.Machines...)
	for _, machine := range i.Machines {
		if machine != target {
			machine.Start()
		}
	}
	return target.Start
}

// pauseProcesses ends before the next fault starts, which may need a node to answer.
func (i *injector) pauseProcesses(*Machine) (end func()) {
	defer i.PauseAll()()
	i.sleepUpTo(3 * time.Second)
	return func() {}
}

func (i *injector) listHosts() []string {
	return slices.Concat(ListHosts(i.Machines...), ClientHosts, []string{frontEndHost, dataPlaneHost})
}

func (i *injector) splitHosts(*Machine) (heal func()) {
	var sides [2][]string
	for _, host := range i.listHosts() {
		side := i.Random.IntN(2)
		sides[side] = append(sides[side], host)
	}
	return i.Partition(sides[0], sides[1])
}

// chooseLinks returns a quarter of all one-way links.
func (i *injector) chooseLinks() []faultnet.Link {
	return slices.DeleteFunc(ListLinks(i.listHosts(), i.listHosts()), func(faultnet.Link) bool {
		return i.Random.IntN(4) > 0
	})
}

func (i *injector) delayLinks(*Machine) (restore func()) {
	return i.DegradeLinks(i.chooseLinks(), faultnet.Conditions{Jitter: i.drawDelay()})
}

func (i *injector) resetConnections(target *Machine) (end func()) {
	for range 10 {
		i.Network.ResetConnections(target.Name, i.listHosts())
		i.sleepUpTo(100 * time.Millisecond)
	}
	return func() {}
}

func (i *injector) stepClock(target *Machine) (restore func()) {
	return target.StepClock(chooseRandomElement(i.Random, []time.Duration{-time.Hour, time.Hour}))
}

func (i *injector) failDiskOperations(target *Machine) (repair func()) {
	disk, period := target.Disk(), 1+i.Random.Int64N(50)
	var operationCount atomic.Int64
	disk.SetHook(func() error {
		operationNumber := operationCount.Add(1)
		if operationNumber%period == 0 {
			return syscall.EIO
		}
		return nil
	})
	return func() { disk.SetHook(nil) }
}

// corruptDisk first lets the node repair earlier damage to its identity file. With
// both copies corrupt, a node refuses to start until an operator empties its directory.
func (i *injector) corruptDisk(*Machine) (restart func()) {
	i.dataLossMachine.Start()
	i.dataLossMachine.CorruptDisk()
	return i.dataLossMachine.Start
}

// rollBackDisk copies a disk now, and restores the copy when the fault ends. That
// ends all other faults too, because only a reachable witness can detect a rollback.
func (i *injector) rollBackDisk(*Machine) (restore func()) {
	oldCopy := i.dataLossMachine.Disk().LosePower()
	return func() {
		i.endAllFaults()
		time.Sleep(witnessPeriod)
		i.dataLossMachine.ReplaceDisk(oldCopy)
		i.dataLossMachine.Start()
		time.Sleep(witnessPeriod)
	}
}

// drawDelay spans the range from a few round trips to more than an election timeout.
func (i *injector) drawDelay() time.Duration { return 10 * time.Millisecond << i.Random.IntN(8) }

func (i *injector) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(i.Random.Int64N(int64(limit))))
}

func chooseRandomElement[T any](random *rand.Rand, candidates []T) T {
	return candidates[random.IntN(len(candidates))]
}
