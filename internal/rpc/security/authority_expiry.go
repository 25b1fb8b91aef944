package security

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"encoding/pem"
	"time"
)

// AuthorityExpiresAt returns the end of the validity of the authority that issued the
// certificate. Other authorities in ca.crt, as during a rotation, count only if it is
// not among them. c must not be nil.
func (c *Credentials) AuthorityExpiresAt() time.Time { return c.loadFiles().authorityExpiry }

// findAuthorityExpiry skips the blocks that x509.CertPool skips.
func findAuthorityExpiry(authoritiesPEM []byte, leaf *x509.Certificate) time.Time {
	var issuerExpiry, earliestExpiry time.Time
	for block, rest := pem.Decode(authoritiesPEM); block != nil; block, rest = pem.Decode(rest) {
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			continue
		}
		if authority.NotAfter.After(issuerExpiry) && bytes.Equal(authority.SubjectKeyId, leaf.AuthorityKeyId) {
			issuerExpiry = authority.NotAfter
		}
		if earliestExpiry.IsZero() || authority.NotAfter.Before(earliestExpiry) {
			earliestExpiry = authority.NotAfter
		}
	}
	return cmp.Or(issuerExpiry, earliestExpiry)
}
