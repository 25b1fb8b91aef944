package devcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Free ports are chosen below the ephemeral range, so that no outgoing
// connection takes the port of a stopped node.
const (
	minFreePort, maxFreePort = 29000, 32767
	maxPortAttemptCount      = 1000
)

// portReservation keeps other regions off a range of TCP ports, also while a
// node is down, by binding the UDP ports with the same numbers.
type portReservation struct {
	firstPort int
	sockets   []net.PacketConn
}

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// reservePorts reserves count ports from firstPort, or any range if that is 0.
func reservePorts(firstPort, count int) (reservation portReservation, err error) {
	if firstPort != 0 {
		return reservePortRange(firstPort, count)
	}
	for range maxPortAttemptCount {
		reservation, err = reservePortRange(minFreePort+rand.IntN(maxFreePort-minFreePort-count), count)
		if err == nil {
			break
		}
	}
	return reservation, err
}

func reservePortRange(firstPort, count int) (portReservation, error) {
	reservation := portReservation{firstPort: firstPort}
	for port := firstPort; port < firstPort+count; port++ {
		if err := reservation.addPort(port); err != nil {
			reservation.release()
			return portReservation{}, fmt.Errorf("reserve ports %d to %d: %w", firstPort, firstPort+count-1, err)
		}
	}
	return reservation, nil
}

func (r *portReservation) addPort(port int) error {
	socket, err := net.ListenPacket("udp", formatAddress(port))
	if err != nil {
		return err
	}
	r.sockets = append(r.sockets, socket)
	listener, err := net.Listen("tcp", formatAddress(port))
	if err != nil {
		return err
	}
	return listener.Close()
}

func (r portReservation) release() {
	for _, socket := range r.sockets {
		socket.Close()
	}
}
