package apijson

import (
	"bytes"
	"encoding/base64"
	"strconv"
	"unicode/utf8"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// UnmarshalVersion is Unmarshal for an empty version. It is several times faster for the usual line of an export.
func UnmarshalVersion(encoded []byte, version *cellindexv1.ObjectVersion) error {
	if parseFlatVersion(encoded, version) {
		return nil
	}
	return Unmarshal(encoded, version) // It resets version.
}

// parseFlatVersion accepts only scalar fields as AppendVersion writes them: in its order, and without escapes.
func parseFlatVersion(encoded []byte, version *cellindexv1.ObjectVersion) bool {
	p := flatParser{text: encoded, separator: '{'}
	version.Key, version.VersionId = string(p.readText(`"key":`)), string(p.readText(`"versionId":`))
	version.Size, version.Etag = p.readInteger(`"size":`), string(p.readText(`"etag":`))
	version.Location, version.LastModifiedMs = p.readBytes(`"location":`), p.readInteger(`"lastModifiedMs":`)
	version.ContentType = string(p.readText(`"contentType":`))
	version.DeleteMarker, version.WriteId = p.skipField(`"deleteMarker":true`), p.readInteger(`"writeId":`)
	if p.skipField(`"isLatest":true`) {
		version.IsLatest = new(true)
	} else if p.skipField(`"newerVersionCount":`) {
		digits := bytes.TrimSuffix(p.text, []byte("}"))
		version.NewerVersionCount, p.text = uint32(p.parseDigits(digits, 32)), p.text[len(digits):]
	}
	return !p.hasFailed && p.separator == ',' && string(p.text) == "}"
}

// flatParser returns the zero value for a field that is not the next one.
type flatParser struct {
	text []byte
	// separator precedes the next field.
	separator byte
	hasFailed bool
}

func (p *flatParser) skipField(prefix string) bool {
	if len(p.text) <= len(prefix) || p.text[0] != p.separator || string(p.text[1:1+len(prefix)]) != prefix {
		return false
	}
	p.text, p.separator = p.text[1+len(prefix):], ','
	return true
}

// readText returns nil only for an absent field or after a failure.
func (p *flatParser) readText(prefix string) []byte {
	if !p.skipField(prefix) {
		return nil
	}
	for end := 1; end < len(p.text) && p.text[0] == '"' && p.text[end] >= ' ' && p.text[end] != '\\'; end++ {
		if value := p.text[1:end]; p.text[end] == '"' {
			p.text, p.hasFailed = p.text[end+1:], p.hasFailed || !utf8.Valid(value)
			return value
		}
	}
	p.hasFailed = true
	return nil
}

func (p *flatParser) readInteger(prefix string) int64 {
	if digits := p.readText(prefix); digits != nil {
		return int64(p.parseDigits(digits, 63))
	}
	return 0
}

func (p *flatParser) parseDigits(digits []byte, bitCount int) uint64 {
	value, err := strconv.ParseUint(string(digits), 10, bitCount)
	p.hasFailed = p.hasFailed || err != nil || digits[0] == '0'
	return value
}

var canonicalBase64 = base64.StdEncoding.Strict()

func (p *flatParser) readBytes(prefix string) []byte {
	decoded, err := canonicalBase64.AppendDecode(nil, p.readText(prefix))
	p.hasFailed = p.hasFailed || err != nil
	return decoded
}
