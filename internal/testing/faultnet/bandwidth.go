package faultnet

import "time"

// packetSize is the unit in which connections take turns on a limited interface.
const packetSize = 1500

// Direction selects the bytes that a host receives or those that it sends.
type Direction int

// The values of Direction.
const (
	Inbound Direction = iota
	Outbound
)

type interfaceID struct {
	host      string
	direction Direction
}

// limitedInterface transmits one packet at a time. It is busy until idleTime.
type limitedInterface struct {
	bytesPerSecond int
	idleTime       time.Time
}

// LimitBandwidth makes all connections of host share bytesPerSecond in direction, equally and until Heal.
func (n *Network) LimitBandwidth(host string, direction Direction, bytesPerSecond int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.interfaces[interfaceID{host, direction}] = &limitedInterface{bytesPerSecond: bytesPerSecond}
}

// reservePacket returns how many of size bytes link carries next, and how long their transmission takes.
func (n *Network) reservePacket(link Link, size int) (reservedSize int, delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, id := range [...]interfaceID{{link.From, Outbound}, {link.To, Inbound}} {
		if limited := n.interfaces[id]; limited != nil {
			size = min(size, packetSize)
			delay = max(delay, time.Until(limited.idleTime)) +
				time.Duration(size)*time.Second/time.Duration(limited.bytesPerSecond)
			limited.idleTime = time.Now().Add(delay)
		}
	}
	return size, delay
}
