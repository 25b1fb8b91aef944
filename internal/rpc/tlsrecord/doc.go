// Package tlsrecord protects the application data of a TLS 1.3 connection whose handshake
// crypto/tls has performed. The bytes on the network are those of RFC 8446, section 5, so the
// peer may use crypto/tls throughout.
//
// A tls.Conn cannot resume a partial write, and its locks, buffers and interfaces cost twice as much
// as the cipher for a small record. A Sealer instead appends to the caller's buffer, and an Opener
// resumes after any error of its source. journal/tls-records.md has the measurements.
package tlsrecord
