package index

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

var (
	reservedBucketPrefixes = []string{"xn--", "sthree-", "amzn-s3-demo-"}
	reservedBucketSuffixes = []string{"-s3alias", "--ol-s3", ".mrap", "--x-s3", "--table-s3"}
)

func checkRange(field string, value, minimum, maximum int64) error {
	if value < minimum || value > maximum {
		return newInvalidArgument("%s is %d, expected %d to %d", field, value, minimum, maximum)
	}
	return nil
}

func checkNotNegative(field string, value int64) error {
	if value < 0 {
		return newInvalidArgument("%s is %d, expected at least 0", field, value)
	}
	return nil
}

func checkSize(field string, size, minimum, maximum int) error {
	if size < minimum || size > maximum {
		return newInvalidArgument("%s has %d bytes, expected %d to %d", field, size, minimum, maximum)
	}
	return nil
}

func checkEntryCount(field string, count, maximum int) error {
	if count < 1 || count > maximum {
		return newInvalidArgument("%s has %d entries, expected 1 to %d", field, count, maximum)
	}
	return nil
}

// checkText enforces UTF-8, on which the storage keys and the JSON encoding
// rely. The generated fast decoders do not.
func checkText(field, value string, maxSize int) error {
	if len(value) > maxSize {
		return newInvalidArgument(
			"%s %s has %d bytes, expected at most %d",
			field,
			quoteValue(value),
			len(value),
			maxSize,
		)
	}
	if !utf8.ValidString(value) {
		return newInvalidArgument("%s is %s, expected valid UTF-8", field, quoteValue(value))
	}
	return nil
}

func checkAccount(account string) error {
	if account == "" || strings.ContainsFunc(account, func(r rune) bool { return r == '/' || unicode.IsControl(r) }) {
		return newInvalidArgument(
			`account is %s, expected 1 to %d bytes without "/" or control characters`,
			quoteValue(account),
			maxAccountSize,
		)
	}
	return checkText("account", account, maxAccountSize)
}

func checkBucketName(name string) error {
	if violation := findBucketNameViolation(name); violation != "" {
		return cellindexv1.Errorf(cellindexv1.Error_INVALID_BUCKET_NAME, "bucket %s %s", quoteValue(name), violation)
	}
	return nil
}

func findBucketNameViolation(name string) string {
	if len(name) < minBucketNameSize || len(name) > maxBucketNameSize {
		return fmt.Sprintf("has %d bytes, expected %d to %d", len(name), minBucketNameSize, maxBucketNameSize)
	}
	periodCount, isNumeric := 0, true
	for i := range len(name) {
		switch character := name[i]; {
		case character >= 'a' && character <= 'z':
			isNumeric = false
		case character >= '0' && character <= '9':
		case character != '.' && character != '-':
			return fmt.Sprintf(`has %q at offset %d, expected only a-z, 0-9, "." and "-"`, name[i:i+1], i)
		case i == 0 || i == len(name)-1:
			return "must start and end with a letter or digit"
		case character == '-':
			isNumeric = false
		case name[i-1] == '.':
			return `must not contain ".."`
		default:
			periodCount++
		}
	}
	if isNumeric && periodCount == 3 {
		return "must not have the form of an IPv4 address"
	}
	for _, prefix := range reservedBucketPrefixes {
		if strings.HasPrefix(name, prefix) {
			return fmt.Sprintf("has the reserved prefix %q", prefix)
		}
	}
	for _, suffix := range reservedBucketSuffixes {
		if strings.HasSuffix(name, suffix) {
			return fmt.Sprintf("has the reserved suffix %q", suffix)
		}
	}
	return ""
}

func checkKey(key string) error {
	if len(key) > maxKeySize {
		return cellindexv1.Errorf(
			cellindexv1.Error_KEY_TOO_LONG,
			"key %s has %d bytes, expected at most %d",
			quoteValue(key),
			len(key),
			maxKeySize,
		)
	}
	return cmp.Or(checkSize("key", len(key), 1, maxKeySize), checkText("key", key, maxKeySize))
}

// checkVersionAddress accepts any syntax, because an imported version can have any ID.
func checkVersionAddress(key, versionID string) error {
	return cmp.Or(checkText("version_id", versionID, maxIdentifierSize), checkKey(key))
}

// checkUploadAddress accepts a malformed upload ID, whose result is NO_SUCH_UPLOAD.
func checkUploadAddress(key, uploadID string) error {
	return cmp.Or(checkKey(key), checkSize("upload_id", len(uploadID), 1, maxIdentifierSize))
}

func checkContent(size int64, etag string) error {
	if size > maxUploadSize {
		return cellindexv1.Errorf(
			cellindexv1.Error_ENTITY_TOO_LARGE,
			"size is %d, expected at most %d",
			size,
			int64(maxUploadSize),
		)
	}
	return cmp.Or(checkNotNegative("size", size), checkText("etag", etag, maxETagSize))
}

// checkCondition checks an ETag that is compared with a stored one, and so may add quotes.
func checkCondition(field, etag string) error { return checkText(field, etag, maxETagSize+len(`""`)) }

func checkWriteConditions(ifMatch, ifNoneMatch string) error {
	if ifMatch != "" && ifNoneMatch != "" {
		return cellindexv1.Errorf(
			cellindexv1.Error_NOT_IMPLEMENTED,
			"if_match is %s and if_none_match is %s, expected at most one of them on a write",
			quoteValue(ifMatch),
			quoteValue(ifNoneMatch),
		)
	}
	return cmp.Or(checkCondition("if_match", ifMatch), checkCondition("if_none_match", ifNoneMatch))
}

func checkAttributes(requested attributes) error {
	return cmp.Or(
		checkSystemMetadata(requested.contentType, requested.system),
		checkUserMetadata(requested.user),
		checkTags(requested.tags),
		checkExtendedAttributes(requested.extended),
	)
}

func checkMetadataSize(fields string, size int) error {
	if size > maxMetadataSize {
		return cellindexv1.Errorf(
			cellindexv1.Error_METADATA_TOO_LARGE,
			"%s total %d bytes, expected at most %d",
			fields,
			size,
			maxMetadataSize,
		)
	}
	return nil
}

// omitCompletionChecksum returns the system metadata of a multipart object that counts toward
// maxMetadataSize. The checksum of a completion has its own limit.
func omitCompletionChecksum(system *cellindexv1.SystemMetadata) *cellindexv1.SystemMetadata {
	if checksum := system.GetChecksum(); checksum != "" && checkText("checksum", checksum, maxChecksumSize) == nil {
		system = system.CloneVT()
		system.Checksum = ""
	}
	return system
}

func checkSystemMetadata(contentType string, system *cellindexv1.SystemMetadata) error {
	size, err := len(contentType), checkText("content_type", contentType, maxMetadataSize)
	if system != nil {
		err = cmp.Or(err, checkNestedFields("system_metadata", system))
		for _, field := range systemFields {
			value := *field.access(system)
			size, err = size+len(value), cmp.Or(err, checkText(field.name, value, maxMetadataSize))
		}
	}
	return cmp.Or(checkMetadataSize("content_type and system_metadata", size), err)
}

func checkUserMetadata(metadata map[string]string) (err error) {
	if len(metadata) == 0 {
		return nil
	}
	size, lowercaseNames := 0, make(map[string]bool, len(metadata))
	for name, value := range metadata {
		lowercase := strings.ToLower(name)
		if name == "" || lowercaseNames[lowercase] {
			err = newInvalidArgument(
				"user_metadata has the name %s, expected names that are not empty and differ in lower case",
				quoteValue(lowercase),
			)
		}
		lowercaseNames[lowercase] = true
		size += len(lowercase) + len(value)
		err = cmp.Or(
			err,
			checkText("user_metadata name", name, maxMetadataSize),
			checkText("user_metadata value", value, maxMetadataSize),
		)
	}
	return cmp.Or(checkMetadataSize("user_metadata names and values", size), err)
}

func checkTags(tags []*cellindexv1.Tag) error {
	if len(tags) > maxTagCount {
		return cellindexv1.Errorf(
			cellindexv1.Error_INVALID_TAG,
			"tags has %d entries, expected at most %d",
			len(tags),
			maxTagCount,
		)
	}
	for i, tag := range tags {
		if err := checkNoUnknownFields(tag.ProtoReflect().GetUnknown()); err != nil {
			return qualifyField("tags", i, err)
		}
		if violation := findTagViolation(tag, tags[:i]); violation != "" {
			return cellindexv1.Errorf(
				cellindexv1.Error_INVALID_TAG,
				"tags[%d] with key %s %s",
				i,
				quoteValue(tag.GetKey()),
				violation,
			)
		}
	}
	return nil
}

func checkTagCondition(condition *cellindexv1.TagList) error {
	if condition == nil {
		return nil
	}
	const field = "if_match_tags"
	return cmp.Or(checkNestedFields(field, condition), qualifyMessageField(field, checkTags(condition.Tags)))
}

func checkComparedVersion(request *cellindexv1.PutObjectRequest) error {
	if request.ComparedVersionId != "" && request.IfMatchWriteId == nil && request.IfMatchTags == nil {
		return newInvalidArgument("compared_version_id needs if_match_write_id or if_match_tags")
	}
	return checkText("compared_version_id", request.ComparedVersionId, maxIdentifierSize)
}

func findTagViolation(tag *cellindexv1.Tag, earlier []*cellindexv1.Tag) string {
	key, value := tag.GetKey(), tag.GetValue()
	switch keyLength, valueLength := utf8.RuneCountInString(key), utf8.RuneCountInString(value); {
	case !utf8.ValidString(key) || !utf8.ValidString(value):
		return "is not valid UTF-8"
	case keyLength < 1 || keyLength > maxTagKeyCharacters:
		return fmt.Sprintf("has a key of %d characters, expected 1 to %d", keyLength, maxTagKeyCharacters)
	case valueLength > maxTagValueCharacters:
		return fmt.Sprintf("has a value of %d characters, expected at most %d", valueLength, maxTagValueCharacters)
	case strings.HasPrefix(key, "aws:"):
		return `has the reserved prefix "aws:"`
	case slices.ContainsFunc(earlier, func(other *cellindexv1.Tag) bool { return other.GetKey() == key }):
		return "repeats an earlier key"
	default:
		return ""
	}
}
