package status

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// FormatEnum turns a name such as CUTTING_OVER into "cutting-over".
func FormatEnum(value fmt.Stringer) string {
	return strings.ReplaceAll(strings.ToLower(value.String()), "_", "-")
}

// FormatHealth turns a name such as HEALTH_DEGRADED into "degraded".
func FormatHealth(health cellindexv1.Health) string {
	return strings.TrimPrefix(FormatEnum(health), "health-")
}

// FormatLatency returns a value such as "0.4ms", "83ms" or "1.2s".
func FormatLatency(seconds float64) string {
	switch {
	case seconds < 0.01:
		return fmt.Sprintf("%.1fms", 1000*seconds)
	case seconds < 1:
		return fmt.Sprintf("%.0fms", 1000*seconds)
	}
	return fmt.Sprintf("%.1fs", seconds)
}

// CallText is a CallSummary as the fields of a table.
type CallText struct{ Rate, P50, P99, Failures string }

// FormatCalls accepts nil.
func FormatCalls(calls *cellindexv1.CallSummary) CallText {
	text := CallText{humanize.Commaf(math.Ceil(calls.GetCallsPerSecond())), "-", "-", "-"}
	if calls.GetP50Seconds() > 0 {
		text.P50, text.P99 = FormatLatency(calls.P50Seconds), FormatLatency(calls.P99Seconds)
	}
	if failureRate := calls.GetFailedCallsPerSecond(); failureRate > 0 {
		text.Failures = fmt.Sprintf("%.2f%% %s", 100*failureRate/calls.CallsPerSecond, calls.MainFailureReason)
	}
	return text
}
