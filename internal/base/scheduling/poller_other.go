//go:build !linux

package scheduling

import "errors"

// poller cannot be created without epoll, so its methods are never called.
type poller struct{}

func newPoller(*Loop) (*poller, error) { return nil, errors.ErrUnsupported }

func (*poller) add(*Watch) error   { return errors.ErrUnsupported }
func (*poller) remove(*Watch)      {}
func (*poller) poll(bool) []func() { return nil }
func (*poller) interrupt()         {}
func (*poller) close()             {}

// yieldThread has no effect, because there are no more processors than cores.
func yieldThread() {}
