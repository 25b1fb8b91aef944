package devcluster

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// CoreAssignment divides the cores of this process between servers and load
// generators. It requires Linux and taskset.
type CoreAssignment struct {
	allCores, generatorCores []string
	serverCores              [][]string
}

// AssignCores gives each server cores of its own, and the generators the rest. On a
// machine with too few cores, they overlap.
func AssignCores(serverCount, coresPerServer int) (assignment CoreAssignment, _ error) {
	self, err := procfs.Self()
	if err != nil {
		return assignment, err
	}
	status, err := self.NewStatus()
	if err != nil {
		return assignment, err
	}
	var cores []string
	for _, core := range status.CpusAllowedList {
		cores = append(cores, strconv.FormatUint(core, 10))
	}
	assignment = CoreAssignment{allCores: cores, generatorCores: cores, serverCores: make([][]string, serverCount)}
	serverCoreCount := serverCount * coresPerServer
	for i := range serverCoreCount {
		server := &assignment.serverCores[i/coresPerServer]
		*server = append(*server, cores[i%len(cores)])
	}
	if len(cores) > serverCoreCount {
		assignment.generatorCores = cores[serverCoreCount:]
	} else {
		slog.Warn("processes share cores", "available_cores", len(cores), "server_cores", serverCoreCount)
	}
	return assignment, nil
}

// ReserveCores takes coreCount of the generators' cores for a further server, which pinServer then confines.
// If none would remain, the server shares them.
func (a *CoreAssignment) ReserveCores(coreCount int) (pinServer func(*Process)) {
	reserved := a.generatorCores
	if coreCount < len(reserved) {
		reserved, a.generatorCores = reserved[:coreCount], reserved[coreCount:]
	} else {
		slog.Warn("a server shares the generators' cores", "generator_cores", len(reserved), "server_cores", coreCount)
	}
	return func(server *Process) { pinProcess(server, reserved) }
}

// ShareServerCores returns an assignment in which each server has the cores of all servers.
func (a CoreAssignment) ShareServerCores() CoreAssignment {
	a.serverCores = slices.Repeat([][]string{slices.Concat(a.serverCores...)}, len(a.serverCores))
	return a
}

// PinServer confines the later starts of server to the cores of serverIndex.
func (a CoreAssignment) PinServer(serverIndex int, server *Process) {
	pinProcess(server, a.serverCores[serverIndex])
}

func pinProcess(server *Process, cores []string) {
	prefix := []string{"taskset", "--cpu-list", strings.Join(cores, ",")}
	server.Command = append(prefix, server.Command...)
}

// RestartPinned restarts each server on its cores. Later starts use them too.
func (a CoreAssignment) RestartPinned(servers []*Process) error {
	KillAll(servers...)
	for i, server := range servers {
		a.PinServer(i, server)
	}
	return StartAll(servers...)
}

// PinGenerators confines this process, and those that it starts later, to the generators' cores.
func (a CoreAssignment) PinGenerators() error { return pinOwnProcess(a.generatorCores) }

// UnpinGenerators gives this process the cores that it had before PinGenerators.
func (a CoreAssignment) UnpinGenerators() error { return pinOwnProcess(a.allCores) }

func pinOwnProcess(cores []string) error {
	list, pid := strings.Join(cores, ","), strconv.Itoa(os.Getpid())
	output, err := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", list, pid).CombinedOutput()
	if err != nil {
		return fmt.Errorf("pin process %s to cores %s: %w: %s", pid, list, err, output)
	}
	return nil
}
