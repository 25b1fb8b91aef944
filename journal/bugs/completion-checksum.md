# The import refused an object with a completion's checksum

**Case:** `completion-checksum`.

**Found by** independent testers of imports and of bulk tools.

**Symptom.** The import refused an object with 2,074 bytes of system metadata.

**Cause.** A completion's checksum had its own limit, but imports and `UpdateObjectLocation` counted it toward the 2,048
bytes.

**Fix.** They omit it for a multipart object.

Refusing the completion would have left the objects that are already stored without an importable export.

**Test.** `TestObjectWithTheLargestMetadataAndACompletionChecksumCanBeImported`.
