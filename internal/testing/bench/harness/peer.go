package harness

import "net"

// LoopbackHost is the host of all servers.
const LoopbackHost = "127.0.0.1"

// ChooseAddresses returns count distinct addresses on LoopbackHost whose ports are free.
func ChooseAddresses(count int) (addresses []string, _ error) {
	for range count {
		listener, err := net.Listen("tcp", LoopbackHost+":0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

// AppendQueued extends batch up to maxSize from queue, without blocking.
func AppendQueued[Call any](batch []Call, queue <-chan Call, maxSize int) []Call {
	for len(batch) < maxSize {
		select {
		case call := <-queue:
			batch = append(batch, call)
		default:
			return batch
		}
	}
	return batch
}
