package scenario

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/rpc/security"
)

const (
	// hostTimeout is how long the coordinator waits for an overdue host, and a host for the coordinator.
	hostTimeout     = 3 * time.Minute
	retryDelay      = 250 * time.Millisecond
	shutdownTimeout = 5 * time.Second
)

// method is a call to the coordinator, as a gob in an HTTPS request.
type method[Request, Reply any] string

const (
	joinMethod     method[joinRequest, joinReply] = "/join"
	barrierMethod  method[arrival, time.Time]     = "/barrier"
	claimMethod    method[claim, bool]            = "/claim"
	eventMethod    method[eventReport, bool]      = "/event"
	endMethod      method[Event, bool]            = "/end"
	awaitEndMethod method[string, string]         = "/await-end"
)

func (p *Plan) formatCoordinatorAddress() string {
	return p.Hosts.Coordinator().formatAddress(p.Port + coordinatorPortOffset)
}

func (p *Plan) computeDigest() uint64 {
	digest := xxhash.New()
	encoder := json.NewEncoder(digest)
	// A layout that JSON cannot represent has the same digest on every host.
	_ = errors.Join(encoder.Encode(p.Hosts), encoder.Encode(p.Layout), encoder.Encode(p.ScenarioNames))
	return digest.Sum64()
}

// startServer serves the holders of the run's certificates. stop lets pending replies complete.
func (c *coordinator) startServer() (stop func(), _ error) {
	host := c.plan.Hosts.Coordinator()
	credentials, err := security.LoadCredentials(filepath.Join(c.plan.getCertificatesDirectory(host), coordinatorName))
	if err != nil {
		return nil, err
	}
	address := host.formatListenAddress(c.plan.Port + coordinatorPortOffset)
	listener, err := tls.Listen("tcp", address, credentials.ServerConfig())
	if err != nil {
		return nil, err
	}
	handlers := http.NewServeMux()
	joinMethod.register(handlers, c.joinRun)
	barrierMethod.register(handlers, c.awaitBarrier)
	claimMethod.register(handlers, c.claimAction)
	eventMethod.register(handlers, c.addEvent)
	endMethod.register(handlers, c.endRun)
	awaitEndMethod.register(handlers, c.awaitEnd)
	// The probes of observePartition would each log a failed handshake.
	server := &http.Server{Handler: handlers, ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = server.Serve(listener) }() // It ends with stop.
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		_ = server.Shutdown(ctx) // A host that gets no reply finds the port closed.
	}, nil
}

func (m method[Request, Reply]) register(
	handlers *http.ServeMux, handle func(context.Context, Request) (Reply, error),
) {
	handlers.HandleFunc("POST "+string(m), func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		var reply Reply
		err := gob.NewDecoder(httpRequest.Body).Decode(&request)
		if err == nil {
			reply, err = handle(httpRequest.Context(), request)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusConflict)
			return
		}
		_ = gob.NewEncoder(writer).Encode(reply) // The caller repeats a call whose reply is lost.
	})
}

// coordinatorClient is a connection to the coordinator.
type coordinatorClient struct {
	url  string
	http *http.Client
	// hasConnected distinguishes a coordinator that has exited from one that has yet to start.
	hasConnected atomic.Bool
}

func newCoordinatorClient(plan *Plan, credentials *security.Credentials) *coordinatorClient {
	return &coordinatorClient{url: "https://" + plan.formatCoordinatorAddress(), http: newHTTPClient(credentials)}
}

func newHTTPClient(credentials *security.Credentials) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.ClientConfig()}}
}

// refusal is an error that the coordinator has returned.
type refusal string

func (r refusal) Error() string { return string(r) }

// call repeats the request until the coordinator answers, has exited, or has been unreachable for hostTimeout.
func (m method[Request, Reply]) call(ctx context.Context, client *coordinatorClient, request Request) (Reply, error) {
	var deadline time.Time
	for {
		attemptTime := time.Now()
		reply, err := m.callOnce(ctx, client, request)
		if _, isRefused := errors.AsType[refusal](err); err == nil || isRefused {
			client.hasConnected.Store(true)
			return reply, err
		}
		// No attempt to connect takes hostTimeout, so such an attempt was waiting for its reply.
		if deadline.IsZero() || time.Since(attemptTime) > hostTimeout {
			deadline = time.Now().Add(hostTimeout)
		}
		if !concurrent.Sleep(ctx, retryDelay) {
			return reply, context.Cause(ctx)
		}
		if time.Now().After(deadline) || client.hasConnected.Load() && errors.Is(err, syscall.ECONNREFUSED) {
			return reply, fmt.Errorf("reach the first generator: %w", err)
		}
	}
}

func (m method[Request, Reply]) callOnce(
	ctx context.Context, client *coordinatorClient, request Request,
) (reply Reply, _ error) {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(request); err != nil {
		return reply, err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, client.url+string(m), &body)
	if err != nil {
		return reply, err
	}
	response, err := client.http.Do(httpRequest)
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return reply, err
	}
	if response.StatusCode != http.StatusOK {
		return reply, refusal(strings.TrimSpace(string(content)))
	}
	err = gob.NewDecoder(bytes.NewReader(content)).Decode(&reply)
	return reply, err
}
