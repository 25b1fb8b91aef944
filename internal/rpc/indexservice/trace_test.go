package indexservice

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestServerTimingTruncatesAnInvalidRequestID(t *testing.T) {
	var timing ServerTiming
	timing.addCell(cellindexv1.CellTiming{Cell: 1, RequestID: strings.Repeat("a", 100_000)})
	require.Regexp(t, `request-id;desc="a{128}"$`, timing.FormatHeader())
}
