//go:build !linux

package rowcache

func allocateMemory(size int) (memory []byte, free func()) { return make([]byte, size), func() {} }

func populateMemory([]byte) {}

func requestHugePages([]byte) {}
