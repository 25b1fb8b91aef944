package status

import (
	"fmt"
	"strings"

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
