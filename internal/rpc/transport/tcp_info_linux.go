package transport

import "golang.org/x/sys/unix"

// isAcknowledged reports whether the kernel is neither retransmitting nor waiting for the answer to a window probe.
func (c *polledConn) isAcknowledged() bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	info, err := unix.GetsockoptTCPInfo(c.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Retransmits == 0 && info.Probes == 0
}
