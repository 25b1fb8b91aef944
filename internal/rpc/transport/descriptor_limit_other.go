//go:build !unix

package transport

func isNearDescriptorLimit() bool { return false }
