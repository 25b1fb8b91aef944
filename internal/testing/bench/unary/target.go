package unary

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench"
)

// The schemes of a router's URL.
const (
	GRPCScheme = "grpc"
	JSONScheme = "json"
)

// maxJSONConnectionCount is the size of a caller's pool. HTTP/1.1 needs a connection for each call in flight.
const maxJSONConnectionCount = 64

// Target is the bench.Target of several independent callers of one router. Each call goes to a random one.
type Target struct {
	locator        bench.MappedTarget
	callers        []Caller
	closeFunctions []func()
}

// NewTarget returns callerCount callers of routerURL, which is grpc://HOST:PORT or json://HOST:PORT.
// security is nil for plaintext. locator only locates buckets. The caller closes the Target.
func NewTarget(routerURL string, security *tls.Config, callerCount int, locator bench.MappedTarget) (*Target, error) {
	router, err := url.Parse(routerURL)
	if err != nil || router.Port() == "" || router.Scheme != GRPCScheme && router.Scheme != JSONScheme {
		return nil, fmt.Errorf("the router's URL is %q, expected grpc://HOST:PORT or json://HOST:PORT", routerURL)
	}
	httpScheme, handshake := "http://", insecure.NewCredentials()
	if security != nil {
		httpScheme, handshake = "https://", credentials.NewTLS(security)
	}
	target := &Target{locator: locator}
	for range callerCount {
		if router.Scheme == JSONScheme {
			transport := &http.Transport{
				TLSClientConfig:     security,
				MaxConnsPerHost:     maxJSONConnectionCount,
				MaxIdleConnsPerHost: maxJSONConnectionCount,
			}
			target.addCaller(NewJSONCaller(transport, httpScheme+router.Host), transport.CloseIdleConnections)
			continue
		}
		connection, err := grpc.NewClient(router.Host, grpc.WithTransportCredentials(handshake))
		if err != nil {
			target.Close()
			return nil, err
		}
		connection.Connect()
		target.addCaller(NewGRPCCaller(connection), func() { connection.Close() })
	}
	return target, nil
}

func (t *Target) addCaller(added Caller, closeCaller func()) {
	t.callers, t.closeFunctions = append(t.callers, added), append(t.closeFunctions, closeCaller)
}

// Submit implements bench.Target.
func (t *Target) Submit(request *cellindexv1.Request, deadline time.Time, done bench.Callback) {
	go func() {
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		decode := t.callers[rand.IntN(len(t.callers))](ctx, request.Message())
		if response, err := decode(); err != nil {
			done(nil, cellindexv1.AsError(err))
		} else {
			done(response, nil)
		}
	}()
}

// Locate implements bench.Target.
func (t *Target) Locate(account, bucket string) routing.CellID {
	return t.locator.Locate(account, bucket)
}

// Map implements bench.MappedTarget.
func (t *Target) Map() *cellindexv1.RoutingMap { return t.locator.Map() }

// Close closes the connections.
func (t *Target) Close() {
	for _, closeCaller := range t.closeFunctions {
		closeCaller()
	}
}
