package devcluster

import (
	"time"

	"github.com/vokara/cellindex/internal/rpc/security"
)

const certificateValidity = 365 * 24 * time.Hour

// enableTLS creates an authority, whose key stays in memory, and the operator's
// certificate. Every start replaces all certificates.
func (r *Region) enableTLS() error {
	authority, err := security.CreateAuthority(2 * certificateValidity)
	if err != nil {
		return err
	}
	r.authority = &authority
	r.CertsDirectory, err = r.IssueCertificate(security.Identity{Name: "operator", Role: security.RoleOperator})
	if err != nil {
		return err
	}
	r.Credentials, err = security.LoadCredentials(r.CertsDirectory)
	return err
}

// IssueCertificate returns a value for --certs-dir, which is empty if the region does not use TLS.
func (r *Region) IssueCertificate(identity security.Identity, hosts ...string) (directory string, err error) {
	if r.authority == nil {
		return "", nil
	}
	directory = r.getPath("certs", identity.Name)
	request := security.CertificateRequest{Identity: identity, Hosts: hosts, Validity: certificateValidity}
	return directory, security.IssueToDirectory(directory, *r.authority, request)
}
