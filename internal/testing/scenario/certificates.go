package scenario

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/vokara/cellindex/internal/rpc/security"
)

const (
	certificateValidity = 365 * 24 * time.Hour
	// authorityDirectory cannot be the name of a host.
	authorityDirectory = "_authority"
	coordinatorName    = "coordinator"
	s3SecretFile       = "s3-secret"
)

// IssueCertificates gives each host a subdirectory with its certificate and the S3 server's secret.
// It keeps an existing authority, so that a running region accepts the new certificates.
func IssueCertificates(directory string, hosts Hosts) error {
	authority, err := ensureAuthority(filepath.Join(directory, authorityDirectory))
	if err != nil {
		return err
	}
	issueCertificate := func(path string, role security.Role, servedHosts ...string) error {
		identity := security.Identity{Name: filepath.Base(path), Role: role}
		request := security.CertificateRequest{Identity: identity, Hosts: servedHosts, Validity: certificateValidity}
		return security.IssueToDirectory(filepath.Join(directory, path), authority, request)
	}
	s3Secret := fmt.Appendf(nil, "%x", sha256.Sum256(authority.PrivateKey))
	for _, host := range hosts {
		switch host.Role {
		case roleGenerator:
			err = issueCertificate(host.Name, security.RoleOperator)
		case roleBackup:
			err = issueCertificate(host.Name, security.RoleViewer)
		default:
			err = issueCertificate(host.Name, security.RoleNode, host.Name)
		}
		secretPath := filepath.Join(directory, host.Name, s3SecretFile)
		if err := cmp.Or(err, os.WriteFile(secretPath, s3Secret, 0o600)); err != nil {
			return err
		}
	}
	// An operator's certificate cannot serve.
	name := hosts.Coordinator().Name
	return issueCertificate(filepath.Join(name, coordinatorName), security.RoleFrontend, name)
}

func ensureAuthority(directory string) (security.KeyPair, error) {
	authority, err := security.LoadAuthority(directory)
	if !errors.Is(err, fs.ErrNotExist) {
		return authority, err
	}
	authority, err = security.CreateAuthority(10 * certificateValidity)
	if err != nil {
		return authority, err
	}
	return authority, security.SaveAuthority(directory, authority)
}
