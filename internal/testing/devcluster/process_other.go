//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes leaves a child in its parent's process group, so that a
// signal to the group ends both.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
