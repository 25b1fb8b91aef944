package node

import (
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/rpc/transport"
)

const httpHeaderTimeout = 10 * time.Second

func (n *Node) serveHTTP() error {
	if n.config.HTTPListenAddress == "" {
		return nil
	}
	listener, err := n.config.Network.Listen(n.config.HTTPListenAddress)
	if err != nil {
		return err
	}
	listener = n.server.GetConnectionLimiter().LimitListener(listener)
	if tlsConfig := n.config.Credentials.HTTPServerConfig(); tlsConfig != nil {
		listener = transport.NewTLSListener(listener, tlsConfig, httpHeaderTimeout)
	}
	server := &http.Server{
		Handler:           n.newHTTPHandler(),
		ReadHeaderTimeout: httpHeaderTimeout,
		ConnState:         transport.TrackHTTPCalls,
		ErrorLog:          slog.NewLogLogger(n.config.Logger.Handler(), slog.LevelDebug),
	}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) }) // Only Close ends it.
	n.runOnExit(serving.Wait)
	n.closeOnExit(server)
	return nil
}

func (n *Node) newHTTPHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /healthz", newCheckHandler(func() error { return nil }))
	mux.Handle("GET /readyz", newCheckHandler(n.checkReadiness))
	n.handleObservability(mux)
	return mux
}

func newCheckHandler(check func() error) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ok")
	}
}
