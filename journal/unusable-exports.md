# Exports that destroyed a file or could not be imported

Independent testers of imports and of bulk tools found four cases.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A failed export to a symbolic link emptied the earlier export | A link was opened like a pipe, with `O_TRUNC` | Its target is replaced atomically | `TestTargetOfALinkIsReplacedOnlyByACompleteExport` |
| The import refused an object with 2,074 bytes of system metadata | A completion's checksum had its own limit, but imports and `UpdateObjectLocation` counted it toward the 2,048 bytes | They omit it for a multipart object | `TestObjectWithTheLargestMetadataAndACompletionChecksumCanBeImported` |
| The import refused a line of 37.8 MB | Its limit did not allow for JSON escapes of 6 bytes | The limit is 48 MiB instead of 32 | `TestLongestExportedLineCanBeRead` |
| `cell export-archive` exited 0, and 25,091 of 30,000 objects lacked parts | It read the unfinished copy of a move, and counted only versions | It refuses such a copy and names the source cell. Every export counts each version's parts | `TestCopyOfAMoveIsCompleteOnlyAfterItsActivation`, `TestExportFailsForAVersionThatLacksAPart` |

Refusing the completion would have left the objects that are already stored without an importable export.

**Cost.** An export through a link needs write access to the target's directory. The import's line buffer grows by 16 MiB.

## Large write IDs

An independent tester of clients imported the largest accepted `writeId`, 2^53. Later writes continue from it, so the
next export was refused. The limit is now 2^62, far above the IDs that follow any earlier import
(`TestWritesAfterALargeImportedWriteIDCanBeImported`). An import near the new limit has the same effect, as it would
for any limit while imports keep write IDs. Such an export imports once `writeId` is removed from its lines.
