package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"net"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3err"

	"github.com/vokara/cellindex/client"
)

const (
	s3Region = "us-east-1"
	// callTimeout covers an election or the cutover of a move.
	callTimeout        = 10 * time.Second
	maxConnectionCount = 10_000
)

// gateway translates S3 operations into index calls and file operations.
type gateway struct {
	backend.BackendUnsupported
	index *client.Client
	blobs blobStore
	keys  accessKeys
	rules ruleCache
}

func serveS3(ctx context.Context, selected options, g *gateway, reportAddress func(net.Addr)) error {
	// versitygw requires a root user. Nobody can sign as this one.
	root := middlewares.RootUserConfig{Access: rand.Text(), Secret: rand.Text()}
	listening := make(chan net.Addr, 1)
	server, err := s3api.New(g, root, s3Region, g.keys, nil, nil, nil, nil,
		s3api.WithQuiet(), s3api.WithKeepAlive(), s3api.WithDisableACL(), s3api.WithAllowAnyRegion(),
		s3api.WithWrapListener(newTimeoutListener),
		s3api.WithMiddleware("/", newKeepAliveLimiter(selected.connectionLimit)),
		s3api.WithMiddleware("/", correctResponse),
		s3api.WithMiddleware("/", controllers.WrapMiddleware(checkRequest, nil, nil)),
		s3api.WithMiddleware("/", g.serveOwnOperation),
		s3api.WithConcurrencyLimiter(selected.connectionLimit, selected.connectionLimit),
		s3api.WithOnListenAddrs(func(addresses []net.Addr) { listening <- addresses[0] }))
	if err != nil {
		return err
	}
	stopped := make(chan error, 1)
	go func() { stopped <- server.ServeMultiPort([]string{selected.listenAddress}) }()
	for done := (<-chan struct{})(nil); ; done = ctx.Done() { // ShutDown has no effect before the server listens.
		select {
		case bound := <-listening:
			reportAddress(bound)
		case <-done:
			return server.ShutDown()
		case err := <-stopped:
			return err
		}
	}
}

// getAccount returns the account of the access key that signed the request. For
// an unsigned request it returns "", which the index rejects.
func (g *gateway) getAccount(ctx context.Context) string {
	signer, _ := ctx.Value("account").(auth.Account)
	return g.keys.byID[signer.Access].account
}

// StoresDotSegmentKeys allows keys such as "a/../b", since keys are never file names.
func (*gateway) StoresDotSegmentKeys() bool { return true }

// GetBucketPolicy is also called before each object operation.
func (*gateway) GetBucketPolicy(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrNoSuchBucketPolicy)
}

// GetBucketAcl needs no index call: a caller can only name its own account's buckets.
// It is the only method that versitygw calls between authentication and an operation.
func (g *gateway) GetBucketAcl(ctx context.Context, _ *s3.GetBucketAclInput) ([]byte, error) {
	normalizeRequest(ctx)
	return json.Marshal(auth.ACL{Owner: g.getAccount(ctx)})
}
