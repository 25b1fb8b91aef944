// Package devcluster runs a region on loopback, with each node and the router in
// a process of its own. It drives the cellindex binary through its command line,
// as an operator would, and never restarts a process by itself.
package devcluster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/node/resources"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// maxJoinAddressCount keeps command lines short in a large region.
const maxJoinAddressCount = 6

// Config configures a Region.
type Config struct {
	Layout
	// Binary is the path of the cellindex executable.
	Binary string
	// DataDirectory is created, or holds a region with the same Layout.
	DataDirectory string
	TLS           bool
	// BackupURL, if set, gives a new region the cells and data of a backup.
	BackupURL string
	// NodeArguments are appended to every "node start" command, and InitArguments to "init".
	NodeArguments, InitArguments []string
	// PrepareNode, if set, may change the Command of each node before its first start.
	PrepareNode func(*Process) error
	// PrepareRouter, if set, may change the Command of the router before its first start.
	PrepareRouter func(*Process)
	Logger        *slog.Logger
}

// Region is a running region. AddNode must not run concurrently with other uses.
type Region struct {
	// Nodes holds the initial data nodes, the control-only nodes, and the added nodes.
	Nodes  []*Process
	Router *Process
	// CertsDirectory holds the operator's certificate, if the region uses TLS.
	CertsDirectory string
	Credentials    *security.Credentials

	config    Config
	lock      io.Closer
	ports     []portReservation
	authority *security.KeyPair
	pool      *transport.Pool
}

// Start returns once every data cell and the router serve. ctx limits only the start.
func Start(ctx context.Context, config Config) (_ *Region, err error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	config.DataDirectory, err = filepath.Abs(config.DataDirectory)
	if err != nil {
		return nil, err
	}
	r := &Region{config: config}
	if err := os.MkdirAll(r.getPath("logs"), 0o755); err != nil {
		return nil, err
	}
	r.lock, err = vfs.Default.Lock(r.getPath("LOCK"))
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another region may be using: %w", config.DataDirectory, err)
	}
	if err := r.start(ctx); err != nil {
		r.Stop()
		return nil, err
	}
	return r, nil
}

func (r *Region) start(ctx context.Context) error {
	isInitialized, err := r.prepareDirectory()
	if err != nil {
		return err
	}
	if r.config.TLS {
		if err := r.enableTLS(); err != nil {
			return err
		}
	}
	r.pool = transport.NewPool(transport.Dialer{TLS: r.Credentials.ClientConfig})
	if err := r.startNodes(); err != nil {
		return err
	}
	if !isInitialized {
		if err := r.initialize(ctx); err != nil {
			return err
		}
	}
	if err := r.waitUntilServing(ctx); err != nil {
		return err
	}
	if err := r.startRouter(ctx); err != nil {
		return err
	}
	return r.writeDescription()
}

// prepareDirectory checks the layout against the stored one and reserves its ports.
func (r *Region) prepareDirectory() (isInitialized bool, err error) {
	if err := os.RemoveAll(r.getPath(DescriptionFile)); err != nil {
		return false, err
	}
	stored, isInitialized, err := LoadLayout(r.config.DataDirectory)
	if err != nil {
		return false, err
	}
	r.config.BasePort = cmp.Or(r.config.BasePort, stored.BasePort)
	if isInitialized && stored != r.config.Layout {
		return false, fmt.Errorf("%s holds a region with %v, expected %v",
			r.config.DataDirectory, stored, r.config.Layout)
	}
	reservation, err := reservePorts(r.config.BasePort, r.config.countPorts())
	r.ports, r.config.BasePort = append(r.ports, reservation), reservation.firstPort
	return isInitialized, err
}

func (r *Region) getPath(elements ...string) string {
	return filepath.Join(r.config.DataDirectory, filepath.Join(elements...))
}

func (r *Region) getNodePort(nodeIndex int) int { return r.config.BasePort + 1 + 2*nodeIndex }

func (r *Region) startNodes() error {
	for i := range r.config.NodeCount + controlNodeCount {
		kind, number := "node", i
		if i >= r.config.NodeCount {
			kind, number = "control", i-r.config.NodeCount
		}
		node := &Process{
			Name:        fmt.Sprintf("%s-%d", kind, number+1),
			Rack:        fmt.Sprintf("rack-%d", number%r.config.RackCount+1),
			ControlOnly: i >= r.config.NodeCount,
		}
		if err := r.startNode(node, r.getNodePort(i)); err != nil {
			return err
		}
	}
	return nil
}

// AddNode starts a data node that joins the region. A later Start does not run it.
func (r *Region) AddNode(name, rack string) (*Process, error) {
	reservation, err := reservePorts(0, 2)
	if err != nil {
		return nil, err
	}
	r.ports = append(r.ports, reservation)
	node := &Process{Name: name, Rack: rack}
	return node, r.startNode(node, reservation.firstPort)
}

func (r *Region) startNode(node *Process, port int) error {
	var joinAddresses []string
	for i := range maxJoinAddressCount {
		joinAddresses = append(joinAddresses, formatAddress(r.getNodePort(r.config.NodeCount+controlNodeCount-1-i)))
	}
	node.Address, node.DataDirectory = formatAddress(port), r.getPath(node.Name)
	arguments := []string{
		"node", "start", "--name", node.Name, "--rack", node.Rack, "--data-dir", node.DataDirectory,
		"--listen", node.Address, "--http-listen", formatAddress(port + 1),
		"--join", strings.Join(joinAddresses, ","),
		// The default is a fraction of the disk, which other programs can have filled beyond it.
		"--disk-reserve", "256MiB",
	}
	if !slices.ContainsFunc(r.config.NodeArguments, isMemoryBudgetFlag) {
		// By default each node would size its cache for a machine of its own.
		cacheSize := resources.GetMemoryBytes() / 3 / int64(r.config.NodeCount)
		arguments = append(arguments, "--cache-size", fmt.Sprint(cacheSize))
	}
	if node.Zone = r.config.FindZone(node.Rack); node.Zone != "" {
		arguments = append(arguments, "--zone", node.Zone)
	}
	if node.ControlOnly {
		arguments = append(arguments, "--control-only")
	}
	r.Nodes = append(r.Nodes, node)
	return r.startProcess(node, security.RoleNode, port+1, append(arguments, r.config.NodeArguments...))
}

func isMemoryBudgetFlag(argument string) bool {
	name, _, _ := strings.Cut(argument, "=")
	return name == "--memory-budget"
}

func (r *Region) startRouter(ctx context.Context) error {
	r.Router = &Process{Name: "router", Address: formatAddress(r.config.BasePort)}
	err := r.startProcess(r.Router, security.RoleFrontend, r.config.BasePort, []string{
		"router", "start", "--listen", r.Router.Address,
		"--endpoints", strings.Join(r.Endpoints(), ","), "--map-cache", r.getPath("router-map"),
	})
	for ; err == nil; time.Sleep(pollInterval) {
		conn, dialErr := net.Dial("tcp", r.Router.Address)
		if dialErr == nil {
			return conn.Close()
		}
		err = cmp.Or(checkRunning(r.Router), ctx.Err())
	}
	return err
}

func (r *Region) startProcess(process *Process, role security.Role, httpPort int, arguments []string) error {
	certsDirectory, err := r.IssueCertificate(security.Identity{Name: process.Name, Role: role}, "127.0.0.1")
	if err != nil {
		return err
	}
	scheme := "http://"
	if certsDirectory != "" {
		scheme, arguments = "https://", append(arguments, "--certs-dir", certsDirectory)
	}
	process.HTTPURL, process.Command = scheme+formatAddress(httpPort), append([]string{r.config.Binary}, arguments...)
	process.LogFile, process.logger = r.getPath("logs", process.Name+".log"), r.config.Logger
	if role == security.RoleNode && r.config.PrepareNode != nil {
		if err := r.config.PrepareNode(process); err != nil {
			return err
		}
	}
	if process == r.Router && r.config.PrepareRouter != nil {
		r.config.PrepareRouter(process)
	}
	return process.Start()
}

func checkRunning(processes ...*Process) error {
	for _, process := range processes {
		if !process.IsRunning() {
			return fmt.Errorf("%s has exited; %s ends with:\n%s", process.Name, process.LogFile, process.ReadLogTail())
		}
	}
	return nil
}

// initialize runs "cellindex init", and ends it early if a node exits.
func (r *Region) initialize(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func(nodes []*Process) {
		defer cancel()
		for checkRunning(nodes...) == nil && concurrent.Sleep(ctx, pollInterval) {
		}
	}(r.Nodes)
	arguments := []string{
		"init", "--cells", strconv.Itoa(r.config.CellCount), "--garbage-grace-period",
		r.config.GarbageGracePeriod.String(),
	}
	if r.config.BackupURL != "" {
		arguments = []string{"init", "--from-backup", r.config.BackupURL, "--accept-unverified-locations"}
	}
	if output, err := r.NewCommand(ctx, append(arguments, r.config.InitArguments...)...).CombinedOutput(); err != nil {
		return cmp.Or(checkRunning(r.Nodes...), fmt.Errorf("cellindex init: %w: %s", err, bytes.TrimSpace(output)))
	}
	return writeJSON(r.getPath(layoutFile), r.config.Layout)
}

// Processes returns the nodes and the router.
func (r *Region) Processes() []*Process {
	if r.Router == nil {
		return r.Nodes
	}
	return append(slices.Clip(r.Nodes), r.Router)
}

// Stop ends every process and keeps the data. Call it once.
func (r *Region) Stop() {
	TerminateAll(syscall.SIGTERM, r.Processes()...)
	if r.pool != nil {
		r.pool.Close()
	}
	for _, reservation := range r.ports {
		reservation.release()
	}
	r.lock.Close()
}
