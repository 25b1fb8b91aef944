package devcluster

import "syscall"

// newProcessAttributes keeps Ctrl-C from reaching a child directly, and kills the child if its parent
// exits.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
