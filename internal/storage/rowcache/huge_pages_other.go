//go:build !linux

package rowcache

// AdviseHugePages has an effect only on Linux.
func AdviseHugePages(*byte, int) {}
