package transport

import (
	"context"
	"errors"
)

// MaxAddressSilence is the time within which even an overloaded or distant node answers a new connection.
const MaxAddressSilence = 4 * handshakeTimeout

// probeProtocol is served by no release, so every server that accepts connections refuses it at once.
const probeProtocol Protocol = "probe"

// ProbeAddress reports whether the server at address answers on a new connection.
// An open connection is no evidence of that, because it needs no accept.
func (d Dialer) ProbeAddress(ctx context.Context, address string) bool {
	d.DialTimeout = handshakeTimeout
	stream := d.OpenStream(address, probeProtocol, probeReceiver{})
	defer context.AfterFunc(ctx, stream.Close)()
	stream.EnsurePing()
	<-stream.Done()
	var refusal *RefusedError
	return errors.As(stream.Err(), &refusal)
}

// probeReceiver belongs to a stream that carries no message.
type probeReceiver struct{}

func (probeReceiver) Receive(*Stream, [][]byte) error { return nil }
func (probeReceiver) Closed(*Stream, error)           {}

// ProbeAddress is Dialer.ProbeAddress with the dialer of p.
func (p *Pool) ProbeAddress(ctx context.Context, address string) bool {
	return p.dialer.ProbeAddress(ctx, address)
}
