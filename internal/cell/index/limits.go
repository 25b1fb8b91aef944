package index

// Sizes are in bytes. docs/reference/limits.md lists these limits for users.
const (
	maxAccountSize    = 128
	minBucketNameSize = 3
	maxBucketNameSize = 63
	maxKeySize        = 1024
	maxETagSize       = 128
	maxLocationSize   = 1024
	maxChecksumSize   = 256
	// maxIdentifierSize applies to request, upload and version IDs.
	maxIdentifierSize = 128

	// maxMetadataSize applies to user and to system metadata separately.
	maxMetadataSize       = 2048
	maxTagCount           = 10
	maxTagKeyCharacters   = 128
	maxTagValueCharacters = 256

	// maxUploadSize applies to a PUT and to a part.
	maxUploadSize = 5 << 30
	minPartSize   = 5 << 20
	maxPartNumber = 10_000

	// maxPageSize also applies to the entries of DeleteObjects and AcknowledgeGarbage.
	maxPageSize = 1000
	// maxUploadsAbortedByDeletion bounds the time for which DeleteBucket delays
	// the other mutations of its cell.
	maxUploadsAbortedByDeletion = 100_000
	// maxAbortedKeysSize bounds the log entry of DeleteBucket, whose garbage items hold the keys.
	maxAbortedKeysSize = 16 << 20
)
