package security

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"time"
)

// A certificate carries its role and accounts in one URI subject alternative
// name: cellindex:frontend?account=a&account=b.
const (
	identityScheme   = "cellindex"
	accountParameter = "account"
)

// clockSkewAllowance backdates certificates, so that a machine whose clock is
// behind accepts a new one.
const clockSkewAllowance = 48 * time.Hour

// KeyPair is a PEM-encoded certificate and its private key.
type KeyPair struct {
	Certificate, PrivateKey []byte
}

// CreateAuthority returns a new self-signed certificate authority.
func CreateAuthority(validity time.Duration) (KeyPair, error) {
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "cellindex CA " + rand.Text()[:8]},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}
	return createKeyPair(template, validity, nil)
}

// CertificateRequest describes a certificate to issue.
type CertificateRequest struct {
	Identity Identity
	// Hosts are the DNS names and IP addresses on which the holder serves.
	// A node needs them, and so does a front end that runs a router.
	Hosts    []string
	Validity time.Duration
}

// Validate returns an error if the role, accounts and hosts of r do not fit together.
func (r CertificateRequest) Validate() error {
	identity := r.Identity
	if _, err := ParseRole(string(identity.Role)); err != nil {
		return err
	}
	switch {
	case identity.Name == "":
		return errors.New("certificate name is empty")
	case slices.Contains(identity.Accounts, "") || slices.Contains(r.Hosts, ""):
		return fmt.Errorf("accounts %q and hosts %q must not contain an empty name", identity.Accounts, r.Hosts)
	case len(identity.Accounts) > 0 && identity.Role != RoleFrontend:
		return fmt.Errorf("role is %q, but only role %q can be limited to accounts", identity.Role, RoleFrontend)
	case len(r.Hosts) == 0 && identity.Role == RoleNode:
		return fmt.Errorf("role %q requires at least one host", RoleNode)
	case len(r.Hosts) > 0 && identity.Role != RoleNode && identity.Role != RoleFrontend:
		return fmt.Errorf("role is %q, but only roles %q and %q can have hosts", identity.Role, RoleNode, RoleFrontend)
	}
	return nil
}

// IssueCertificate returns a new key pair that authority has signed.
func IssueCertificate(authority KeyPair, request CertificateRequest) (KeyPair, error) {
	if err := request.Validate(); err != nil {
		return KeyPair{}, err
	}
	issuer, err := tls.X509KeyPair(authority.Certificate, authority.PrivateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("parse certificate authority: %w", err)
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: request.Identity.Name},
		URIs: []*url.URL{{
			Scheme:   identityScheme,
			Opaque:   string(request.Identity.Role),
			RawQuery: url.Values{accountParameter: request.Identity.Accounts}.Encode(),
		}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if len(request.Hosts) > 0 {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range request.Hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return createKeyPair(template, request.Validity, &issuer)
}

// createKeyPair generates a key and signs template with issuer, or with the
// new key if issuer is nil.
func createKeyPair(template *x509.Certificate, validity time.Duration, issuer *tls.Certificate) (KeyPair, error) {
	if validity <= 0 {
		return KeyPair{}, fmt.Errorf("validity is %s, expected a positive duration", validity)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, err
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-clockSkewAllowance), now.Add(validity)
	parent, signingKey := template, crypto.PrivateKey(key)
	if issuer != nil {
		parent, signingKey = issuer.Leaf, issuer.PrivateKey
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signingKey)
	if err != nil {
		return KeyPair{}, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	return KeyPair{
		Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		PrivateKey:  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, err
}

// identifyCertificate returns the identity in a verified certificate. It has no role unless the
// certificate has exactly one identity URI, all of whose parameters name an account: a misspelled
// limit must not grant every account.
func identifyCertificate(certificate *x509.Certificate) Identity {
	identity := Identity{Name: certificate.Subject.CommonName}
	isIdentityURI := func(uri *url.URL) bool { return uri.Scheme == identityScheme }
	index := slices.IndexFunc(certificate.URIs, isIdentityURI)
	if index < 0 || slices.ContainsFunc(certificate.URIs[index+1:], isIdentityURI) {
		return identity
	}
	uri := certificate.URIs[index]
	parameters, err := url.ParseQuery(uri.RawQuery)
	role, accounts := Role(uri.Opaque), parameters[accountParameter]
	delete(parameters, accountParameter)
	hasValidLimit := (role == RoleFrontend && len(accounts) > 0 && !slices.Contains(accounts, "")) ||
		(uri.RawQuery == "" && !uri.ForceQuery)
	if err == nil && len(parameters) == 0 && uri.Fragment == "" && hasValidLimit {
		identity.Role, identity.Accounts = role, accounts
	}
	return identity
}

// RequireNodeServer makes config refuse a server whose certificate is not a node's.
// A router's certificate has the same authority, and can have the same host.
func RequireNodeServer(config *tls.Config) {
	verifyConnection := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if server := identifyCertificate(state.PeerCertificates[0]); server.Role != RoleNode {
			return fmt.Errorf("server certificate %q has role %q, expected %q", server.Name, server.Role, RoleNode)
		}
		if verifyConnection == nil {
			return nil
		}
		return verifyConnection(state)
	}
}
