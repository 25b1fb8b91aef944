//go:build long

package verification

import (
	"testing"

	"github.com/vokara/cellindex/internal/testing/verify/faults"
)

func init() { *dataSize = "1GiB" }

func TestEveryFault(t *testing.T) {
	requireNoViolation(t, faults.ListKinds(), "--duration=3m", "--tls")
}
