package control

import (
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/control/status"
)

// anonymousClaimLifetime outlasts the retries of a release, and lets a daily script run without IDs.
const anonymousClaimLifetime = 12 * time.Hour

func isAnonymousReservation(operation *cellindexv1.Operation) bool {
	return operation.Kind == cellindexv1.Operation_MAINTENANCE && isRunning(operation) &&
		status.IsUnnamedReservation(operation.Id)
}

// requiresReleaseID reports whether a release of node without an ID may come from
// someone who does not own the running operation.
func requiresReleaseID(state *peerpb.ControlState, operation *cellindexv1.Operation, node string) bool {
	if !isAnonymousReservation(operation) {
		return operation.Kind == cellindexv1.Operation_MAINTENANCE
	}
	return slices.ContainsFunc(state.AnonymousClaims, func(claim *peerpb.AnonymousClaim) bool {
		return !isClaimExpired(claim) && containsSorted(claim.Nodes, node)
	})
}

func isClaimExpired(claim *peerpb.AnonymousClaim) bool {
	return time.Since(time.Unix(claim.Time, 0)) > anonymousClaimLifetime
}

// listAnonymouslyReservedNodes returns the sorted nodes of the reservations with a generated ID.
func listAnonymouslyReservedNodes(state *peerpb.ControlState) (nodes []string) {
	for _, operation := range state.Operations {
		if isAnonymousReservation(operation) {
			nodes = union(nodes, operation.Nodes)
		}
	}
	return nodes
}

// addAnonymousClaim replaces the claims on the sorted nodes, so each node has at most one.
func addAnonymousClaim(state *peerpb.ControlState, nodes []string) {
	if len(nodes) == 0 {
		return
	}
	claims := []*peerpb.AnonymousClaim{{Time: time.Now().Unix(), Nodes: nodes}}
	for _, claim := range state.AnonymousClaims {
		if claim.Nodes = subtract(claim.Nodes, nodes); len(claim.Nodes) > 0 && !isClaimExpired(claim) {
			claims = append(claims, claim)
		}
	}
	state.AnonymousClaims = claims
}
