//go:build !amd64 && !arm64

package prefetch

func loadRange(uintptr, uintptr) {}
func loadList(*uintptr, int)     {}
