package main

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// coreAssignment holds CPU lists in the syntax of taskset.
type coreAssignment struct {
	members   [memberCount]string
	generator string
}

// assignCores gives each member cores of its own and the generator the rest.
// On a machine with too few, they overlap in the same way for both systems.
func assignCores(coresPerMember int) (assignment coreAssignment, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return assignment, err
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	for member := range assignment.members {
		selected := make([]string, coresPerMember)
		for i := range selected {
			selected[i] = cores[(member*coresPerMember+i)%len(cores)]
		}
		assignment.members[member] = strings.Join(selected, ",")
	}
	if serverCoreCount := memberCount * coresPerMember; len(cores) > serverCoreCount {
		cores = cores[serverCoreCount:]
	} else {
		fmt.Printf("warning: %d cores are available and the servers need %d, so processes share cores\n", len(cores), serverCoreCount)
	}
	assignment.generator = strings.Join(cores, ",")
	return assignment, nil
}

func (a coreAssignment) pinGenerator() error {
	return exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", a.generator, strconv.Itoa(os.Getpid())).Run()
}

// restartPinned restarts each member on its cores.
func (a coreAssignment) restartPinned(members []*devcluster.Process) error {
	for _, member := range members {
		member.Kill()
	}
	for i, member := range members {
		member.PinToCores(a.members[i])
		if err := member.Start(); err != nil {
			return err
		}
	}
	return nil
}
