//go:build !linux

package hugepage

// Advise has an effect only on Linux.
func Advise(*byte, int) {}
