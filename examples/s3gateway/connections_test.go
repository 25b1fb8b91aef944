package main

import (
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

func TestIdleConnectionsDoNotFillTheGateway(t *testing.T) {
	const connectionLimit = 40
	h := newHarness(t)
	h.connectionLimit = connectionLimit
	h.startRegion()
	h.startGateway()
	sender := h.newS3Client("ACME", "acme-secret")
	requireResult(sender.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: testBucket}))(t)
	for i := range 2 * connectionLimit {
		pool := &http.Transport{}
		defer pool.CloseIdleConnections()
		_, err := sender.GetObject(t.Context(), &s3.GetObjectInput{Bucket: testBucket, Key: new("k")},
			func(o *s3.Options) { o.RetryMaxAttempts, o.HTTPClient = 1, &http.Client{Transport: pool} })
		require.Equal(t, "NoSuchKey", getErrorCode(i, err), "connection %d", i)
	}
}

func TestConnectionTimesOutOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const byteCount = 3
		source, remote := net.Pipe()
		conn, start := &timeoutConn{Conn: source}, time.Now()
		go func() {
			for range byteCount {
				time.Sleep(idleTimeout / 2)
				_, _ = remote.Write([]byte{0})
			}
		}()
		content, err := io.ReadAll(conn)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Len(t, content, byteCount)
		require.Equal(t, byteCount*idleTimeout/2+idleTimeout, time.Since(start))
		_, err = conn.Write(content)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		start = time.Now()
		require.NoError(t, conn.SetReadDeadline(start.Add(time.Second)))
		_, err = conn.Read(content)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, time.Second, time.Since(start))
	})
}

func TestWriteOutlastsTheTimeoutWhileItProgresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const content = "abcde"
		source, remote := net.Pipe()
		received := make(chan []byte)
		go func() {
			buffer := make([]byte, len(content)-1)
			for i := range buffer {
				time.Sleep(idleTimeout - time.Second)
				_, _ = remote.Read(buffer[i : i+1])
			}
			received <- buffer
		}()
		size, err := (&timeoutConn{Conn: source}).Write([]byte(content))
		source.Close()
		require.Equal(t, content[:len(content)-1], string(<-received))
		require.Equal(t, len(content)-1, size)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}
