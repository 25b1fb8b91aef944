package status

import (
	"crypto/rand"
	"regexp"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// generatedReservationID matches the results of NewOperationID for a maintenance.
var generatedReservationID = regexp.MustCompile(`^maintenance-[a-z2-7]{10}$`)

// NewOperationID returns the ID of an operation that its operator has not named.
func NewOperationID(kind cellindexv1.Operation_Kind) string {
	return FormatEnum(kind) + "-" + strings.ToLower(rand.Text()[:10])
}

// IsUnnamedReservation reports whether NewOperationID made the ID of a maintenance. The ID
// carries that fact because the recovery of the control cell keeps no other field.
func IsUnnamedReservation(id string) bool { return generatedReservationID.MatchString(id) }
