package faults

import (
	"context"
	"errors"
	"sync"
	"syscall"

	"github.com/vokara/cellindex/internal/testing/devcluster"
)

func (i *Injector) killNode(ctx context.Context, target *devcluster.Process) error {
	target.Kill()
	i.holdFault(ctx)
	return target.Start()
}

func (i *Injector) pauseNode(ctx context.Context, target *devcluster.Process) error {
	err := target.Signal(syscall.SIGSTOP)
	i.holdFault(ctx)
	return errors.Join(err, target.Signal(syscall.SIGCONT))
}

func (i *Injector) cutRegionPower(context.Context, *devcluster.Process) (err error) {
	var exits sync.WaitGroup
	for _, node := range i.Region.Nodes {
		exits.Go(func() { node.Terminate(PowerLossSignal) })
	}
	exits.Wait()
	for _, node := range i.Region.Nodes {
		err = errors.Join(err, node.Start())
	}
	return err
}

func (i *Injector) partitionNode(ctx context.Context, target *devcluster.Process) error {
	outgoing, incoming := i.chooseLinks(target)
	return i.blockLinks(ctx, append(outgoing, incoming...))
}

func (i *Injector) partitionNodeOneWay(ctx context.Context, target *devcluster.Process) error {
	outgoing, incoming := i.chooseLinks(target)
	return i.blockLinks(ctx, choose(i.Random, [][]link{outgoing, incoming}))
}

// chooseLinks returns the links between target and all other nodes or about half
// of them. In half of the cases it adds the links to the clients.
func (i *Injector) chooseLinks(target *devcluster.Process) (outgoing, incoming []link) {
	addPeer := func(address string) {
		outgoing, incoming = append(outgoing, link{target.Address, address}), append(incoming, link{address, target.Address})
	}
	isPartial := i.Random.IntN(3) == 0
	for _, node := range i.Region.Nodes {
		if node != target && (!isPartial || i.Random.IntN(2) == 0) {
			addPeer(node.Address)
		}
	}
	if i.Random.IntN(2) == 0 {
		addPeer(ClientAddress)
	}
	return outgoing, incoming
}

func (i *Injector) blockLinks(ctx context.Context, blocked []link) error {
	err := writeRules(i.RuleFile, blocked)
	i.holdFault(ctx)
	return errors.Join(err, writeRules(i.RuleFile, nil))
}
