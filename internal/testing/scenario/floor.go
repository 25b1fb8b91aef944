package scenario

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// runFloor measures the null service. Its nodes run beside those of the idle region.
func (e *executor) runFloor(ctx context.Context, step Action) error {
	dataNodes, port := e.Hosts.filterByRole(roleData), e.Port+floorPortOffset
	commandLine := []string{
		e.FloorBinary,
		"--hosts", strings.Join(dataNodes.listAddresses(port), ","),
		fmt.Sprint("--cells=", e.Layout.Cells),
	}
	switch e.self.Role {
	case roleData:
		listenHost, _, _ := net.SplitHostPort(e.self.formatListenAddress(port))
		nodeFlag := fmt.Sprint("--node=", dataNodes.findIndex(e.self.Name))
		return e.serveFloor(ctx, append(commandLine, nodeFlag, "--listen-host", listenHost))
	case roleGenerator:
		commandLine = append(commandLine, "--start-delay", e.Layout.StartDelay.String())
		result, err := e.runGeneratorProgram(ctx, step, commandLine)
		if err == nil {
			err = e.reportOutcome(ctx, &LoadOutcome{Result: result})
		}
		if err != nil {
			return err
		}
	}
	_, err := e.awaitBarrier(ctx, loadEnd, time.Time{})
	return err
}

// serveFloor runs a node of the null service until every generator has finished.
func (e *executor) serveFloor(ctx context.Context, commandLine []string) error {
	directory := e.getPath("floor")
	defer os.RemoveAll(directory)
	tasks, ctx := errgroup.WithContext(ctx)
	nodeContext, stopNode := context.WithCancel(ctx)
	tasks.Go(func() error {
		_, err := e.runProgram(nodeContext, 0, append(commandLine, "--data-dir", directory)...)
		if nodeContext.Err() == nil {
			return err
		}
		return nil
	})
	tasks.Go(func() error {
		defer stopNode()
		_, err := e.awaitBarrier(ctx, loadEnd, time.Time{})
		return err
	})
	return tasks.Wait()
}
