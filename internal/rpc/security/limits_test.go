package security

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"io"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestMalformedAccountLimitGrantsNothing(t *testing.T) {
	for _, names := range []string{
		"frontend?accounts=a", "frontend?Account=a", "frontend?account%3Da", "frontend?account=", "frontend?",
		"frontend?&", "frontend#account=a", "frontend?account=a&b", "operator?account=a", "frontend frontend?account=a",
	} {
		certificate := &x509.Certificate{}
		for name := range strings.FieldsSeq(names) {
			uri, err := url.Parse("cellindex:" + name)
			require.NoError(t, err)
			certificate.URIs = append(certificate.URIs, uri)
		}
		assert.Empty(t, identifyCertificate(certificate).Role, names)
	}
}

func TestDeniedCallsAddBoundedBytesToTheAuditLog(t *testing.T) {
	var output bytes.Buffer
	audit := NewAuditLog(&output)
	sendCall := func() {
		info := &tap.Info{FullMethodName: "/cellindex.v1.AdminService/" + strings.Repeat("x", 10_000)}
		_, err := newHeaderCheck(audit)(t.Context(), info)
		require.Error(t, err)
	}
	for range 10 * maxDenialBurst {
		sendCall()
	}
	require.Less(t, output.Len(), 1<<20)
	audit.denials.SetLimit(rate.Inf)
	output.Reset()
	sendCall()
	require.Contains(t, output.String(), `"count":9000`)
}

func TestUnknownFieldDoesNotHideARequestFromTheAuditLog(t *testing.T) {
	var output bytes.Buffer
	request, tag := wrapperspb.String("node-1"), protowire.AppendTag(nil, 99, protowire.BytesType)
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(tag, make([]byte, 64<<10)))
	NewAuditLog(&output).recordRequest(t.Context(), Identity{}, "/Admin/Drain", request)
	require.Contains(t, output.String(), "node-1")
}

// limitedDisk fails a write with ENOSPC once it has stored capacity bytes.
type limitedDisk struct {
	content  []byte
	capacity int
}

func (d *limitedDisk) Write(data []byte) (int, error) {
	size := min(len(data), d.capacity-len(d.content))
	if d.content = append(d.content, data[:size]...); size < len(data) {
		return size, syscall.ENOSPC
	}
	return size, nil
}

func TestFailedAuditWriteRefusesTheCallAndLosesNoLine(t *testing.T) {
	disk := &limitedDisk{capacity: 10}
	audit := NewAuditLog(disk)
	isRefused := func() bool {
		_, isRefused := audit.recordRequest(t.Context(), Identity{}, "/Admin/Drain", nil)
		return isRefused
	}
	require.True(t, isRefused())
	require.True(t, isRefused())
	disk.capacity = 1 << 20
	require.False(t, isRefused())
	lines := slices.Collect(bytes.Lines(disk.content))
	require.Len(t, lines, 3)
	for _, line := range lines {
		require.True(t, json.Valid(line), "%s", line)
	}
}

func TestAuditLogResumesAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		defer writer.Close()
		audit := NewAuditLog(writer)
		isStalled := func() bool {
			_, isStalled := audit.recordRequest(t.Context(), Identity{}, "/Admin/Drain", nil)
			return isStalled
		}
		startTime := time.Now()
		require.True(t, isStalled())
		require.True(t, isStalled())
		require.Equal(t, auditWriteTimeout, time.Since(startTime), "only the first call waits")
		var output bytes.Buffer
		go func() { _, _ = io.Copy(&output, reader) }()
		synctest.Wait()
		require.Equal(t, 2, strings.Count(output.String(), "/Admin/Drain"), "the lines of the stall")
		require.False(t, isStalled())
	})
}
