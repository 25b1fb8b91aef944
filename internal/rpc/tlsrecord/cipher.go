package tlsrecord

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"hash"

	"golang.org/x/crypto/chacha20poly1305"
)

// The format of a record, from RFC 8446, section 5.2:
//
//	record    = header ‖ AEAD(content ‖ content type ‖ zero padding)
//	header    = typeApplicationData ‖ legacyVersion ‖ size of the ciphertext (2 bytes)
const (
	headerSize        = 5
	legacyVersion     = 0x0303
	nonceSize         = 12
	tagSize           = 16
	maxContentSize    = 1 << 14
	maxCiphertextSize = maxContentSize + 256

	typeAlert           = 21
	typeHandshake       = 22
	typeApplicationData = 23
)

// Handshake messages that can follow the handshake. Each starts with its type and a size of 3 bytes.
const (
	messageHeaderSize       = 4
	messageNewSessionTicket = 4
	messageKeyUpdate        = 24
)

func getCiphertextSize(header []byte) int { return int(binary.BigEndian.Uint16(header[3:])) }

type cipherSuite struct {
	newHash func() hash.Hash
	keySize int
	newAEAD func(key []byte) (cipher.AEAD, error)
}

// cipherSuites has every suite of TLS 1.3 that crypto/tls negotiates.
var cipherSuites = map[uint16]*cipherSuite{
	tls.TLS_AES_128_GCM_SHA256:       {sha256.New, 16, newAESGCM},
	tls.TLS_AES_256_GCM_SHA384:       {sha512.New384, 32, newAESGCM},
	tls.TLS_CHACHA20_POLY1305_SHA256: {sha256.New, chacha20poly1305.KeySize, chacha20poly1305.New},
}

func newAESGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// expandLabel is HKDF-Expand-Label of section 7.1, with an empty context.
func (s *cipherSuite) expandLabel(secret []byte, label string, size int) ([]byte, error) {
	label = "tls13 " + label
	info := append([]byte{byte(size >> 8), byte(size), byte(len(label))}, label+"\x00"...)
	return hkdf.Expand(s.newHash, secret, string(info), size)
}

// trafficKey is the state of one direction.
type trafficKey struct {
	aead cipher.AEAD
	// Invariant: no two records of one aead share a sequence. Only takeNonce and setSecret change it.
	// A repeated nonce would let an observer decrypt and forge records.
	sequence  uint64
	iv, nonce [nonceSize]byte

	suite  *cipherSuite
	secret []byte
}

func (k *trafficKey) setSecret(secret []byte) error {
	key, keyErr := k.suite.expandLabel(secret, "key", k.suite.keySize)
	iv, ivErr := k.suite.expandLabel(secret, "iv", nonceSize)
	aead, aeadErr := k.suite.newAEAD(key)
	if err := errors.Join(keyErr, ivErr, aeadErr); err != nil {
		return err
	}
	k.aead, k.sequence, k.iv, k.secret = aead, 0, [nonceSize]byte(iv), secret
	return nil
}

// updateSecret follows a KeyUpdate message, as in section 7.2.
func (k *trafficKey) updateSecret() error {
	next, err := k.suite.expandLabel(k.secret, "traffic upd", len(k.secret))
	if err != nil {
		return err
	}
	return k.setSecret(next)
}

// takeNonce returns the nonce of the next record, which is valid until the next call.
func (k *trafficKey) takeNonce() []byte {
	const sequenceOffset = nonceSize - 8
	k.nonce = k.iv
	binary.BigEndian.PutUint64(k.nonce[sequenceOffset:], binary.BigEndian.Uint64(k.iv[sequenceOffset:])^k.sequence)
	k.sequence++
	return k.nonce[:]
}
