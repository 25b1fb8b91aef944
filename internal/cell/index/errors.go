package index

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// maxQuotedSize is the number of bytes of a value that an error message repeats.
const maxQuotedSize = 128

func quoteValue(value string) string {
	if len(value) > maxQuotedSize {
		return strconv.Quote(value[:maxQuotedSize]) + "..."
	}
	// An absent key is a common result, and strconv.Quote costs as much as its lookup.
	if !strings.ContainsFunc(value, func(r rune) bool { return r < ' ' || r > '~' || r == '"' || r == '\\' }) {
		return `"` + value + `"`
	}
	return strconv.Quote(value)
}

func newInvalidArgument(format string, arguments ...any) error {
	return cellindexv1.Errorf(cellindexv1.Error_INVALID_ARGUMENT, format, arguments...)
}

// newUnavailable is not a result: a later attempt of the same request is evaluated again.
func newUnavailable(format string, arguments ...any) error {
	return cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE, format, arguments...)
}

// qualifyLine names the imported version that caused a rejection.
func qualifyLine(lineNumber int64, err error) error {
	if rejection, isRejection := errors.AsType[*cellindexv1.Error](err); isRejection {
		rejection.Message = fmt.Sprintf("line %d: %s", lineNumber, rejection.Message)
	}
	return err
}

func newNoSuchBucket(account, bucket string) error {
	return cellindexv1.Errorf(
		cellindexv1.Error_NO_SUCH_BUCKET,
		"bucket %q does not exist in account %q",
		bucket,
		account,
	)
}

// quoteVersionID quotes only an imported ID that could break a line or control a terminal.
func quoteVersionID(id string) string {
	if strings.ContainsFunc(id, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return quoteValue(id)
	}
	return id
}

func newNoSuchKey(key string) error {
	return cellindexv1.NewError(cellindexv1.Error_NO_SUCH_KEY, "key "+quoteValue(key)+" does not exist")
}

func newNoSuchVersion(key, versionID string) error {
	return cellindexv1.Errorf(cellindexv1.Error_NO_SUCH_VERSION,
		"key %s has no version %s", quoteValue(key), quoteVersionID(versionID))
}

func newNoSuchUpload(key, uploadID string) error {
	return cellindexv1.Errorf(
		cellindexv1.Error_NO_SUCH_UPLOAD,
		"key %s has no open upload %s",
		quoteValue(key),
		quoteValue(uploadID),
	)
}

func newDeleteMarkerError(reason cellindexv1.Error_Reason, key string, marker *version) error {
	versionID := marker.formatID()
	rejection := cellindexv1.NewError(reason,
		"version "+quoteVersionID(versionID)+" of key "+quoteValue(key)+" is a delete marker")
	rejection.DeleteMarker, rejection.VersionId = true, versionID
	return rejection
}

func newProtocolVersionError(field string, requiredVersion uint32) error {
	return cellindexv1.Errorf(cellindexv1.Error_NOT_IMPLEMENTED,
		"%s needs protocol version %d on all nodes of the bucket's cell", field, requiredVersion)
}
