package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// TestGuardWithFormerMembersLostDisksAndPausedLeaders runs three histories in random order. Operators stop
// each node that a command releases, and erase each removed one. Every cell on those nodes must keep
// the majority of its true voters, and every acknowledged write must remain.
func TestGuardWithFormerMembersLostDisksAndPausedLeaders(t *testing.T) {
	runSeeds(t, []Config{{NodeCount: 8, CellCount: 2}}, func(t *testing.T, region *Region) {
		h := &guardHistory{
			injector: &injector{Region: region}, client: region.NewClient("writer"),
			descriptors: map[uint32]*peerpb.CellDescriptor{}, etags: map[string]string{},
		}
		h.setRepairDelay(time.Hour)
		histories := []func(){h.pauseLeaderDuringCreation, h.pauseLeaderDuringDrain, h.returnFormerMember}
		for _, index := range region.Random.Perm(len(histories)) {
			h.writeToCell(faultedCell)
			histories[index]()
			h.restoreRegion()
			h.requireAcknowledgedWrites()
		}
		region.RequireEqualReplicas()
	})
}

type guardHistory struct {
	*injector
	client *client.Client
	// descriptors has, by cell, the newest that any replica has applied.
	descriptors map[uint32]*peerpb.CellDescriptor
	// etags has, by bucket, that of the last acknowledged write to key.
	etags map[string]string
	// permits are the accepted commands that let nodes stop.
	permits []*cellindexv1.StartOperationRequest
}

// pauseLeaderDuringCreation resumes the leader while the new cell's writes are on one stopped voter.
func (h *guardHistory) pauseLeaderDuringCreation() {
	cellCount := len(h.fetchMap().DataCells())
	pause := h.schedulePause(func(request proto.Message) bool {
		_, isCreation := request.(*peerpb.BootstrapReplicaRequest)
		return isCreation
	})
	stopRequesting := h.addCell(nil)
	pause.WaitUntilPaused()
	h.WaitUntil("the cell is added", func(region *cellindexv1.RegionStatus) bool {
		return len(region.Cells) > cellCount && len(h.listRunningOperations()) == 0
	})
	stopRequesting()

	added := h.fetchMap().DataCells()[cellCount].ID
	voters := h.WaitForVoters(added)
	h.Random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	erased, intact, lagging := voters[0], voters[1], voters[2]
	h.writeToCell(added)
	lagging.Kill()
	h.writeToCell(added)
	PowerOff(intact, erased)
	restartWiped(erased)
	lagging.Start()
	h.sleepUpTo(5 * time.Second)
	pause.Resume()
	time.Sleep(2 * resumedCallTimeout)
	h.stopPermittedNodes(voters)
}

// pauseLeaderDuringDrain lets the next leader release the destination of the held order, and another voter.
func (h *guardHistory) pauseLeaderDuringDrain() {
	voters := h.WaitForVoters(faultedCell)
	drained := chooseRandomElement(h.Random, voters)
	pause := h.schedulePause(func(request proto.Message) bool { return findTarget(request) != "" })
	stopRequesting := h.drainNode(drained)
	held := pause.WaitUntilPaused()
	stopRequesting()
	// The next leader must not complete the drain, which would invalidate the held order.
	heal := h.Partition(ListHosts(h.ControlMachines()...), ListHosts(voters...))
	h.setPaused(true)
	h.releaseNodes(cellindexv1.Operation_DRAIN, ListHosts(drained), "")
	heal()
	h.WaitUntil("the voters are healthy", func(region *cellindexv1.RegionStatus) bool {
		return !slices.ContainsFunc(region.Cells, func(cell *cellindexv1.CellStatus) bool {
			return !hasOnlyHealthyVoters(cell, len(voters))
		})
	})

	candidates := []*Machine{chooseRandomElement(h.Random, h.DataMachines())}
	for _, request := range held {
		if target := findTarget(request); target != "" {
			change := request.(*peerpb.ChangeCellRequest)
			others := slices.DeleteFunc(h.WaitForVoters(routing.CellID(change.CellId)),
				func(voter *Machine) bool { return voter == drained })
			candidates = []*Machine{h.FindMachine(target), chooseRandomElement(h.Random, others)}
		}
	}
	for _, candidate := range candidates {
		h.requestPermit(candidate)
	}
	// A silent node delays the rounds in which the next leader would add the permit of a new member.
	PowerOff(h.listPermittedMachines(candidates[1:])...)
	h.sleepUpTo(4 * time.Second)
	pause.Resume()
	time.Sleep(2 * resumedCallTimeout)
	h.stopPermittedNodes(nil)
}

// returnFormerMember asks to stop the voters of a cell that is down, while a replaced replica describes it.
func (h *guardHistory) returnFormerMember() {
	former := chooseRandomElement(h.Random, h.WaitForVoters(faultedCell))
	former.Kill()
	stopRequesting := h.drainNode(former)
	h.waitUntilDrained(former)
	h.waitForOperations()
	stopRequesting()
	voters := h.WaitForVoters(faultedCell)
	h.writeToCell(faultedCell)
	h.recordDescriptors()
	PowerOff(voters...)
	former.Start()
	time.Sleep(5*time.Second + time.Duration(h.Random.Int64N(int64(5*time.Second))))
	for _, index := range h.Random.Perm(len(voters)) {
		h.requestPermit(voters[index])
	}
	h.stopPermittedNodes(voters)
}

func findTarget(request proto.Message) string {
	change, _ := request.(*peerpb.ChangeCellRequest)
	return change.GetReplaceMember().GetTarget().GetNode()
}

// schedulePause pauses the leader at the first call that isCritical, or sometimes at a random earlier one.
func (h *guardHistory) schedulePause(isCritical func(proto.Message) bool) *LeaderPause {
	remainingCallCount := 1 + h.Random.IntN(16*len(h.Machines))
	if h.Random.IntN(4) > 0 {
		remainingCallCount = -1
	}
	return h.ScheduleLeaderPause(func(request proto.Message) bool {
		remainingCallCount--
		return remainingCallCount == 0 || isCritical(request)
	})
}

// callAdmin repeats call until a control leader gives a final answer.
func (h *guardHistory) callAdmin(call func(context.Context, cellindexv1.AdminServiceClient) error) (err error) {
	h.WaitUntil("the control leader answers", func(*cellindexv1.RegionStatus) bool {
		err = call(h.t.Context(), cellindexv1.NewAdminServiceClient(h.ConnectToControl()))
		return cellindexv1.AsError(err).GetReason() != cellindexv1.Error_NOT_LEADER
	})
	return err
}

func (h *guardHistory) setPaused(isPaused bool) {
	require.NoError(h.t, h.callAdmin(func(ctx context.Context, admin cellindexv1.AdminServiceClient) error {
		_, err := admin.UpdateAutomation(ctx, &cellindexv1.Automation{Paused: &isPaused})
		return err
	}))
}

func (h *guardHistory) releaseNodes(kind cellindexv1.Operation_Kind, nodes []string, operationID string) {
	require.NoError(h.t, h.callAdmin(func(ctx context.Context, admin cellindexv1.AdminServiceClient) error {
		_, err := admin.ReleaseNodes(ctx, &cellindexv1.ReleaseNodesRequest{
			Kind: kind, Selector: &cellindexv1.NodeSelector{Nodes: nodes}, OperationId: operationID,
		})
		return err
	}))
}

// requestPermit asks for a maintenance or a removal of machine.
func (h *guardHistory) requestPermit(machine *Machine) {
	kinds := []cellindexv1.Operation_Kind{cellindexv1.Operation_MAINTENANCE, cellindexv1.Operation_REMOVE}
	request := &cellindexv1.StartOperationRequest{
		Id: fmt.Sprintf("%x", h.Random.Uint64()), Kind: chooseRandomElement(h.Random, kinds),
		Selector: &cellindexv1.NodeSelector{Nodes: ListHosts(machine)},
	}
	err := h.callAdmin(func(ctx context.Context, admin cellindexv1.AdminServiceClient) error {
		_, err := admin.StartOperation(ctx, request)
		for _, detail := range status.Convert(err).Details() {
			if refusal, _ := detail.(*cellindexv1.Refusal); refusal.GetRequiredConfirmedCount() > 0 {
				request.ConfirmedCount = refusal.RequiredConfirmedCount
				_, err = admin.StartOperation(ctx, request)
			}
		}
		return err
	})
	h.logger.Info("requested a permit", "kind", request.Kind, "node", machine.Name, "error", err)
	if err == nil {
		h.permits = append(h.permits, request)
	}
}

func (h *guardHistory) listPermittedMachines(machines []*Machine) []*Machine {
	return slices.DeleteFunc(slices.Clone(machines), func(machine *Machine) bool {
		return !slices.ContainsFunc(h.permits, func(permit *cellindexv1.StartOperationRequest) bool {
			return permit.Selector.Nodes[0] == machine.Name
		})
	})
}

func (h *guardHistory) recordDescriptors() {
	for _, machine := range h.DataMachines() {
		if !machine.IsRunning() {
			continue
		}
		for _, replica := range machine.process.node.Report().Replicas {
			if descriptor := replica.Status.GetCell(); descriptor.IsNewerThan(h.descriptors[replica.CellId]) {
				h.descriptors[replica.CellId] = descriptor
			}
		}
	}
}

// stopPermittedNodes first asks for a permit for each of candidates that runs.
func (h *guardHistory) stopPermittedNodes(candidates []*Machine) {
	for _, candidate := range candidates {
		if candidate.IsRunning() {
			h.requestPermit(candidate)
		}
	}
	h.recordDescriptors()
	isPermitted := map[string]bool{}
	for _, permit := range h.permits {
		machine := h.FindMachine(permit.Selector.Nodes[0])
		isPermitted[machine.Name] = true
		PowerOff(machine)
		if permit.Kind == cellindexv1.Operation_REMOVE {
			machine.WipeDisk()
		}
	}
	for _, cell := range h.fetchMap().DataCells() {
		voters, runningCount, isAffected := h.descriptors[uint32(cell.ID)].ListVoters(), 0, false
		for _, voter := range voters {
			isAffected = isAffected || isPermitted[voter.Node]
			if h.FindMachine(voter.Node).IsRunning() {
				runningCount++
			}
		}
		require.False(h.t, isAffected && runningCount <= len(voters)/2,
			"%v has voters %v, and commands have released %v", cell.ID, voters, isPermitted)
	}
}

// restoreRegion lets the removals finish, and then starts their nodes as new ones.
func (h *guardHistory) restoreRegion() {
	var removed []*Machine
	for _, permit := range h.permits {
		if permit.Kind == cellindexv1.Operation_REMOVE {
			removed = append(removed, h.FindMachine(permit.Selector.Nodes[0]))
		} else {
			h.releaseNodes(permit.Kind, permit.Selector.Nodes, permit.Id)
		}
	}
	h.permits = nil
	for _, machine := range h.Machines {
		if !slices.Contains(removed, machine) {
			machine.Start()
		}
	}
	h.setPaused(false)
	h.waitForOperations()
	h.StartAll()
	h.WaitUntil("every node has joined", func(region *cellindexv1.RegionStatus) bool {
		return len(region.Nodes) == len(h.Machines)
	})
	h.releaseNodes(cellindexv1.Operation_DRAIN, ListHosts(h.DataMachines()...), "")
	h.WaitUntilHealthy()
}

func (h *guardHistory) fetchMap() *routing.Map {
	update, err := cellindexv1.NewRoutingServiceClient(h.ConnectToControl()).GetRoutingMap(
		h.t.Context(), &cellindexv1.GetRoutingMapRequest{})
	require.NoError(h.t, err)
	return routing.MustParseMap(update.Full)
}

// writeToCell overwrites key in a bucket of the cell id.
func (h *guardHistory) writeToCell(id routing.CellID) {
	routingMap, name := h.fetchMap(), ""
	for i := 0; name == "" || routingMap.Lookup(routingMap.Hasher().Key(name, name).Start()).Cell != id; i++ {
		name = fmt.Sprint("bucket-", i)
	}
	if _, exists := h.etags[name]; !exists {
		_, err := h.client.CreateBucket(h.t.Context(), &cellindexv1.CreateBucketRequest{Account: name, Bucket: name})
		require.NoError(h.t, err)
	}
	h.etags[name] = fmt.Sprintf("%x", h.Random.Uint64())
	_, err := h.client.PutObject(h.t.Context(),
		&cellindexv1.PutObjectRequest{Account: name, Bucket: name, Key: key, Etag: h.etags[name]})
	require.NoError(h.t, err)
}

func (h *guardHistory) requireAcknowledgedWrites() {
	for _, name := range slices.Sorted(maps.Keys(h.etags)) {
		response, err := h.client.GetObject(h.t.Context(),
			&cellindexv1.GetObjectRequest{Account: name, Bucket: name, Key: key})
		require.NoError(h.t, err)
		require.Equal(h.t, h.etags[name], response.Object.Etag, "the last acknowledged write to %s", name)
	}
}
