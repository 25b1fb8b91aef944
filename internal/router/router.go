// Package router serves the IndexService to callers that do not use the Go
// client: as gRPC, and as JSON in the Connect protocol. It holds no state but the
// client's routing map, so any number of routers can run side by side.
//
// Both protocols share one port. HTTP/1.1 connections carry Connect. HTTP/2
// connections are handed to grpc-go's own transport. With TLS the router prefers
// HTTP/1.1, so that only gRPC clients, which offer nothing else, get HTTP/2.
package router

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/rpc/indexservice"
	"github.com/vokara/cellindex/internal/rpc/requestlimit"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	headerTimeout   = 10 * time.Second
	idleTimeout     = 5 * time.Minute
	shutdownTimeout = 10 * time.Second

	// http2RequestLine is the part of the HTTP/2 preface that net/http parses as a request.
	http2RequestLine = "PRI * HTTP/2.0\r\n\r\n"
)

// Config configures a router.
type Config struct {
	// Execute sends a request to its cell, normally through client.Client.Do.
	Execute indexservice.ExecuteFunc
	// GetClient, if set, returns the client through which the router serves the BulkService.
	GetClient func() *client.Client
	// CheckReadiness, if set, serves /readyz. Its error is shown to any caller.
	CheckReadiness func(context.Context) error
	// Credentials is nil for plaintext.
	Credentials *security.Credentials
	Logger      *slog.Logger
	// Metrics, if set, serves /metrics.
	Metrics http.Handler
}

type router struct {
	http   *http.Server
	grpc   *transport.AdoptingServer
	health *health.Server
	mux    *http.ServeMux
}

// Serve serves listener until ctx is done, then waits for the calls in progress.
// It closes listener.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	return serveWithQueue(ctx, listener, config, indexservice.NewAdmissionQueue())
}

func serveWithQueue(
	ctx context.Context, listener net.Listener, config Config, admission *indexservice.AdmissionQueue,
) error {
	r := newRouter(listener.Addr(), config, admission)
	connections := transport.NewConnectionLimiter()
	connections.ReserveDescriptors(scheduling.LoopDescriptorCount)
	listener = connections.LimitRawListener(listener)
	if config.Credentials != nil {
		listener = transport.NewTLSListener(listener, config.Credentials.HTTPServerConfig("h2"), headerTimeout)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return ignoreError(r.grpc.ServeAdopted(), grpc.ErrServerStopped) })
	group.Go(func() error { return ignoreError(r.http.Serve(listener), http.ErrServerClosed) })
	<-ctx.Done()
	r.shutDown()
	return group.Wait()
}

func ignoreError(err, ignored error) error {
	if errors.Is(err, ignored) {
		return nil
	}
	return err
}

func newRouter(address net.Addr, config Config, admission *indexservice.AdmissionQueue) *router {
	service := indexservice.New(admission.LimitExecution(config.Execute))
	options := append(security.ServerOptions(nil, admission.CheckHeaders), indexservice.GRPCOptions()...)
	r := &router{
		grpc:   transport.NewAdoptingServer(address, options...),
		health: health.NewServer(),
		mux:    http.NewServeMux(),
	}
	cellindexv1.RegisterIndexServiceServer(r.grpc, service)
	if config.GetClient != nil {
		cellindexv1.RegisterBulkServiceServer(r.grpc, newBulkService(config.GetClient))
	}
	healthpb.RegisterHealthServer(r.grpc, r.health)
	r.health.SetServingStatus(cellindexv1.IndexService_ServiceDesc.ServiceName, healthpb.HealthCheckResponse_SERVING)
	reflection.Register(r.grpc)

	registerConnect(r.mux, r.grpc.Limiter, service)
	r.mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	if config.CheckReadiness != nil {
		r.mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, request *http.Request) {
			if err := config.CheckReadiness(request.Context()); err != nil {
				http.Error(writer, err.Error(), http.StatusServiceUnavailable)
				return
			}
			fmt.Fprintln(writer, "ok")
		})
	}
	if config.Metrics != nil {
		r.mux.Handle("GET /metrics", config.Metrics)
	}
	r.http = &http.Server{
		Handler:           r,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       headerTimeout + requestlimit.StepTimeout,
		IdleTimeout:       idleTimeout,
		ConnState:         transport.TrackHTTPCalls,
		ErrorLog:          slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
		TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){
			"h2": func(_ *http.Server, conn *tls.Conn, _ http.Handler) { r.grpc.Adopt(conn, nil) },
		},
	}
	return r
}

func (r *router) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method != "PRI" {
		controller := http.NewResponseController(writer)
		request.Body = &timedBody{ReadCloser: request.Body, controller: controller}
		r.mux.ServeHTTP(timedWriter{writer, controller}, request)
		return
	}
	conn, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	unread, _ := buffered.Peek(buffered.Reader.Buffered())
	r.grpc.Adopt(conn, append([]byte(http2RequestLine), unread...))
}

func (r *router) shutDown() {
	r.health.Shutdown()
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, r.grpc.Stop)()
	var stopping sync.WaitGroup
	stopping.Go(r.grpc.GracefulStop)
	if r.http.Shutdown(ctx) != nil {
		r.http.Close()
	}
	stopping.Wait()
}
