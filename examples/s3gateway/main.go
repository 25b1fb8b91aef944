// Command s3gateway is a reference S3 front end. It keeps metadata in a cellindex
// region, through the public Go client alone, and object bytes in a local
// directory. The S3 wire protocol and signatures come from versitygw.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/client"
)

type options struct {
	listenAddress, endpoints, regionID, zone       string
	dataDirectory, credentialsFile, certsDirectory string
	relabelledBuckets                              []string
	collectInterval, lifecycleDay                  time.Duration
	connectionLimit                                int
}

func main() {
	selected := options{connectionLimit: maxConnectionCount}
	flag.StringVar(&selected.listenAddress, "listen", "127.0.0.1:9000", "`HOST:PORT` to serve S3 on, without TLS")
	flag.StringVar(
		&selected.endpoints,
		"endpoints",
		"127.0.0.1:7001",
		"addresses of any nodes of the region, as `HOST:PORT,...`",
	)
	flag.StringVar(&selected.regionID, "region-id", "", "refuse nodes of any region but the one with this `ID`")
	flag.StringVar(&selected.zone, "zone", "", "availability `ZONE` of the gateway, whose index nodes it prefers")
	flag.StringVar(&selected.dataDirectory, "data-dir", "", "`DIR` for object bytes (required)")
	flag.StringVar(
		&selected.credentialsFile,
		"credentials",
		"",
		"`FILE` with one \"ACCESS_KEY SECRET_KEY ACCOUNT\" per line; a line that starts with # is a comment (required)",
	)
	flag.StringVar(
		&selected.certsDirectory,
		"certs-dir",
		"",
		"`DIR` with ca.crt, tls.crt and tls.key, if the region uses TLS",
	)
	flag.DurationVar(&selected.collectInterval, "collect-interval", time.Minute, "time between garbage collections")
	flag.DurationVar(&selected.lifecycleDay, "lifecycle-day", fullDay,
		"length of a day in lifecycle rules; a shorter one deletes objects early, and is only for tests")
	flag.Func("relabel", "before serving, let `ACCOUNT/BUCKET` share the bytes that it references; repeatable",
		func(address string) error {
			selected.relabelledBuckets = append(selected.relabelledBuckets, address)
			return nil
		})
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runGateway(ctx, selected, func(address net.Addr) { slog.Info("gateway is serving", "address", address) })
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}

// runGateway serves S3, applies lifecycle rules and collects garbage until ctx is done.
func runGateway(ctx context.Context, selected options, reportAddress func(net.Addr)) error {
	if selected.dataDirectory == "" || selected.credentialsFile == "" {
		return errors.New("--data-dir and --credentials are required")
	}
	if selected.collectInterval <= 0 {
		return fmt.Errorf("--collect-interval is %v, expected a positive duration", selected.collectInterval)
	}
	if day := selected.lifecycleDay; day < time.Second || day > fullDay {
		return fmt.Errorf("--lifecycle-day is %v, expected 1s to 24h", day)
	}
	keys, err := loadAccessKeys(selected.credentialsFile)
	if err != nil {
		return err
	}
	lock, err := lockDirectory(selected.dataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	blobs, err := openBlobStore(selected.dataDirectory)
	if err != nil {
		return err
	}
	getTLS, err := newTLSLoader(selected.certsDirectory)
	if err != nil {
		return err
	}
	index, err := client.New(ctx, client.Config{
		Endpoints:   strings.Fields(strings.ReplaceAll(selected.endpoints, ",", " ")),
		RegionID:    selected.regionID,
		Zone:        selected.zone,
		GetTLS:      getTLS,
		CallTimeout: callTimeout,
		MaxCalls:    selected.connectionLimit, // Each waiting call holds a connection.
	})
	if err != nil {
		return err
	}
	defer index.Close()

	g := &gateway{index: index, blobs: blobs, keys: keys}
	for _, address := range selected.relabelledBuckets {
		if err := g.relabelBucket(ctx, address); err != nil {
			return fmt.Errorf("--relabel %q: %w", address, err)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return serveS3(ctx, selected, g, reportAddress) })
	group.Go(func() error { g.runLifecycle(ctx, selected.lifecycleDay); return nil })
	g.waitForLabels(ctx, selected.collectInterval)
	collector{index, blobs}.run(ctx, selected.collectInterval)
	return group.Wait()
}
