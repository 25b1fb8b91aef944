# An import is unverified until the operator has checked it

## Problem

At 6d4c551 these exited 0:

| Input | Result |
|---|---|
| An export of `acme/source`, imported as `acme/copy` in the same region | A deletion in the copy delivered a location that the source still served |
| A location that a bucket of another name had freed | An object without bytes |
| A file from another system, cut at the end of a line | Missing objects |
| An old export, after a recovery by an older release | An object without bytes |

Earlier fixes had each narrowed the second and the last case with one more time of loss: [in the span](bugs/import-freed-after-recovery.md), for
[every bucket of it](bugs/import-after-lost-bucket.md), [in the retention settings](bugs/import-after-outdated-promotion.md), and in the fences. They had spread over
ownership, moves, every kind of recovery and one RPC, and compared the wall clocks of two nodes. None could cover another bucket or another region.

## Decision

A cell cannot know who else references a location, so absent evidence no longer counts as a pass.

| Question | Kept | Rejected, and not built |
|---|---|---|
| Locations | Any location needs `accept_unverified_locations`, after a message with the two conditions to check. All times of loss are deleted: the commit removes 909 lines and adds 376, tests included | An index of all locations: a second write per PUT, and it covers one cell |
| Evidence of a release | It keeps its own refusal, so that the routine flag does not disable it. `--confirm-bytes-exist` became `--accept-freed-locations`, the name that recoveries use, with the same field number | One flag for both |
| Whether the stronger flag implies the weaker | Yes. The command of 6d4c551 can then still import into an upgraded region, with `--confirm-bytes-exist` | Independent flags |
| A copy beside its source | The same refusal, whose second condition names the remedy: copy the bytes and rewrite the locations | The source's region and name in the export, and a further refusal. Equal buckets would export different files, a file with rewritten locations would still carry the field, and a copy in another region shares the bytes just as well |
| Completeness | `bucketVersionCount` or `--confirm-count`. No message suggests a number, because the count of a truncated file confirms itself | The former rule, which required a count only in files with `writeId` |
| Order of errors | The command reports both missing confirmations together, after the last line, with exit code 3 | The first one found, which would make a large file be sorted three times |

**What remains.** An operator who passes the flag without checking can still import shared or freed locations. Only the data plane's check of a location's
owner limits that.

## Exports to a descriptor

`bucket export B /dev/fd/3` opened the path again, with an offset of its own. The caller's next write to descriptor 3 then overwrote the start of the export.
The command now duplicates the descriptor. Two more cases appeared with the test:

- A symbolic link to `/dev/fd/3` replaced the caller's file, so its later writes went to a deleted one. Links are now followed one at a time.
- Without a redirection, descriptor 3 belongs to the process, and can be a connection to a node. A descriptor with `FD_CLOEXEC` was not inherited, and is refused.

**Tests.** `TestImportOfALocationNeedsAcceptance`, `TestImportChecksSpanItsBatches`, `TestMissingLinesNeedTheExactCount`,
`TestExportToAFileDescriptorSharesItsOffset`, `TestExportRefusesAFileDescriptorOfTheProcessItself`, and `import_export.txtar` on real processes.
