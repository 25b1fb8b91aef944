package transport

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type acceptErrorListener struct {
	net.Listener
	err error
}

func (l acceptErrorListener) Accept() (net.Conn, error) { return nil, l.err }

func TestLoggingListener_LogsFailedAcceptsAtALimitedRate(t *testing.T) {
	for failure, expectedCount := range map[error]int{syscall.EMFILE: 3, net.ErrClosed: 0} {
		synctest.Test(t, func(t *testing.T) {
			var output strings.Builder
			logger := slog.New(slog.NewTextHandler(&output, nil))
			ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
			defer cancel()
			acceptConnections(ctx, newLoggingListener(acceptErrorListener{err: failure}, logger), nil)
			require.Equal(t, expectedCount, strings.Count(output.String(), failure.Error()))
		})
	}
}

func TestLimitedListener_LogsThatItRefusesConnections(t *testing.T) {
	var output strings.Builder
	limiter := NewConnectionLimiter()
	limiter.getLimit = func(int) int { return 0 }
	source := newLoggingListener(acceptErrorListener{}, slog.New(slog.NewTextHandler(&output, nil)))
	_, err := limiter.LimitListener(source).Accept()
	require.Error(t, err)
	require.Contains(t, output.String(), "ulimit -Hn")
}
