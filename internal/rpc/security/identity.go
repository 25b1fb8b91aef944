// Package security authenticates callers by mutual TLS, authorizes them by the
// role in their certificate, and audits administrative calls.
package security

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// Role is the kind of caller that a certificate identifies.
type Role string

// The roles. A certificate carries exactly one.
const (
	RoleNode     Role = "node"
	RoleFrontend Role = "frontend"
	RoleOperator Role = "operator"
	RoleViewer   Role = "viewer"
)

// Roles lists every role.
var Roles = []Role{RoleNode, RoleFrontend, RoleOperator, RoleViewer}

// ParseRole validates the name of a role.
func ParseRole(text string) (Role, error) {
	if !slices.Contains(Roles, Role(text)) {
		return "", fmt.Errorf("role is %q, expected one of %v", text, Roles)
	}
	return Role(text), nil
}

// Permission is a class of calls.
type Permission string

// The permissions, named as they appear in a denial.
const (
	// Discover covers the routing map, health checks and reflection.
	Discover Permission = "discover the region"
	// AccessData covers bucket and object calls; see also Identity.AuthorizeAccount.
	AccessData Permission = "access buckets and objects"
	// Observe covers status, metrics and the console.
	Observe Permission = "read the region's status"
	// Administer covers commands that change the region, and profiling. It is audited.
	Administer Permission = "administer the region"
	// Replicate covers node-to-node calls, such as Raft messages.
	Replicate Permission = "send node-to-node calls"
)

var permittedRoles = map[Permission][]Role{
	Discover:   Roles,
	AccessData: {RoleNode, RoleFrontend, RoleOperator},
	Observe:    {RoleNode, RoleOperator, RoleViewer},
	Administer: {RoleOperator},
	Replicate:  {RoleNode},
}

// Identity is an authenticated caller. The zero Identity has no permission.
type Identity struct {
	Name string
	Role Role
	// Accounts limits a front end to these accounts. Empty means every account.
	Accounts []string

	// unrestricted is set for callers of a listener that runs without TLS.
	unrestricted bool
}

// PlaintextIdentity is the identity of every caller of a listener without TLS.
// It has every permission; CheckListenAddress limits where it can occur.
var PlaintextIdentity = Identity{Name: "anonymous", unrestricted: true}

// IdentifyConnection returns the caller on an accepted connection. state is
// nil for a connection without TLS.
func IdentifyConnection(state *tls.ConnectionState) Identity {
	if state == nil {
		return PlaintextIdentity
	}
	if len(state.VerifiedChains) == 0 {
		return Identity{}
	}
	return identifyCertificate(state.VerifiedChains[0][0])
}

// IdentifyCaller returns the caller of a gRPC handler.
func IdentifyCaller(ctx context.Context) Identity {
	caller, found := peer.FromContext(ctx)
	if !found {
		return Identity{}
	}
	if info, usesTLS := caller.AuthInfo.(credentials.TLSInfo); usesTLS {
		return IdentifyConnection(&info.State)
	}
	return PlaintextIdentity
}

// Authorize returns an error unless i has permission.
func (i Identity) Authorize(permission Permission) error {
	if i.unrestricted || slices.Contains(permittedRoles[permission], i.Role) {
		return nil
	}
	return fmt.Errorf(
		"certificate %q has role %q, but only %v may %s",
		i.Name,
		i.Role,
		permittedRoles[permission],
		permission,
	)
}

// AuthorizeAccount returns an error if i is limited to accounts other than
// account. Pass "" for a call that spans accounts, such as a garbage fetch.
// It does not check AccessData, and does not allocate on success.
func (i Identity) AuthorizeAccount(account string) error {
	if len(i.Accounts) == 0 || slices.Contains(i.Accounts, account) {
		return nil
	}
	return fmt.Errorf(
		"certificate %q is limited to accounts %q, but the request is for account %q",
		i.Name,
		i.Accounts,
		account,
	)
}
