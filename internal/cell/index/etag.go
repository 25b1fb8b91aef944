package index

import (
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"slices"
)

type etagFormat byte

const (
	etagVerbatim  etagFormat = iota // any string
	etagMD5                         // 32 lowercase hexadecimal digits, stored in binary
	etagQuotedMD5                   // the same between double quotes
)

// storedETag is an ETag as the caller wrote it, in half the space if it is an MD5 digest.
type storedETag struct {
	format   etagFormat
	digest   [md5.Size]byte
	verbatim string
}

// hexDigitValues maps a lowercase hexadecimal digit to its value, and any other byte to 0xff.
var hexDigitValues = func() (values [256]byte) {
	for i := range values {
		values[i] = 0xff
	}
	for value, digit := range "0123456789abcdef" {
		values[digit] = byte(value)
	}
	return values
}()

// decodeLowercaseHex fills output and reports whether digits is its encoding.
// Package hex also accepts uppercase digits, which would not survive a round trip.
func decodeLowercaseHex(output []byte, digits string) bool {
	if len(digits) != 2*len(output) {
		return false
	}
	var union byte
	for i := range output {
		high, low := hexDigitValues[digits[2*i]], hexDigitValues[digits[2*i+1]]
		output[i] = high<<4 | low
		union |= high | low
	}
	return union <= 0x0f
}

func trimQuotes(etag string) string {
	if len(etag) >= 2 && etag[0] == '"' && etag[len(etag)-1] == '"' {
		return etag[1 : len(etag)-1]
	}
	return etag
}

func parseETag(etag string) storedETag {
	stored := storedETag{format: etagMD5}
	unquoted := trimQuotes(etag)
	if !decodeLowercaseHex(stored.digest[:], unquoted) {
		return storedETag{verbatim: etag}
	}
	if len(unquoted) != len(etag) {
		stored.format = etagQuotedMD5
	}
	return stored
}

// matchesString compares e with etag, ignoring the quotes of both.
func (e *storedETag) matchesString(etag string) bool {
	other := parseETag(etag)
	if e.format == etagVerbatim || other.format == etagVerbatim {
		return e.format == other.format && trimQuotes(e.verbatim) == trimQuotes(etag)
	}
	return e.digest == other.digest
}

func (e *storedETag) appendText(buffer []byte) []byte {
	switch e.format {
	case etagMD5:
		return e.appendDigest(buffer)
	case etagQuotedMD5:
		return append(e.appendDigest(append(buffer, '"')), '"')
	default:
		return append(buffer, e.verbatim...)
	}
}

// hexDigitPairs maps a byte to its two digits, the first in the low half.
var hexDigitPairs = func() (pairs [256]uint16) {
	for i := range pairs {
		pairs[i] = binary.LittleEndian.Uint16(hex.AppendEncode(nil, []byte{byte(i)}))
	}
	return pairs
}()

// appendDigest is hex.AppendEncode with an eighth of its stores.
func (e *storedETag) appendDigest(buffer []byte) []byte {
	buffer = slices.Grow(buffer, 2*md5.Size)
	digits := (*[2 * md5.Size]byte)(buffer[len(buffer):cap(buffer)])
	for i := 0; i < md5.Size; i += 4 {
		low := uint64(hexDigitPairs[e.digest[i]]) | uint64(hexDigitPairs[e.digest[i+1]])<<16
		high := uint64(hexDigitPairs[e.digest[i+2]]) | uint64(hexDigitPairs[e.digest[i+3]])<<16
		binary.LittleEndian.PutUint64(digits[2*i:], low|high<<32)
	}
	return buffer[:len(buffer)+len(digits)]
}

func (e *storedETag) String() string { return string(e.appendText(make([]byte, 0, maxETagSize))) }

// encode appends e without its format, which the enclosing record stores.
func (e *storedETag) encode(buffer []byte) []byte {
	if e.format == etagVerbatim {
		return appendField(buffer, e.verbatim)
	}
	return append(buffer, e.digest[:]...)
}

// readETag fills etag, which must be zero. Returning a copy would stall on the stores that precede it.
func (d *decoder) readETag(format etagFormat, etag *storedETag) {
	etag.format = format
	switch format {
	case etagVerbatim:
		etag.verbatim = d.readString()
	case etagMD5, etagQuotedMD5:
		if digest := d.readBytes(md5.Size); len(digest) == md5.Size {
			etag.digest = [md5.Size]byte(digest)
		}
	default:
		d.fail()
	}
}
