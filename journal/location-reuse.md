# Locations that a key uses more than once

## Problem

Each removed reference wrote a garbage record, on the assumption that no location is offered twice. A repeated PUT, a
rejected repetition of a conditional PUT, or the undoing of a DELETE broke that assumption: `FetchGarbage` delivered the
location that `GetObject` returned. The other reference can be in any version, part or open upload of the key.

A PUT on data far larger than memory costs about one disk read, and must not get a second.

## Options

Only the last was built. The others were compared by operation count.

| Option | Cost on the write path | Weakness |
|---|---|---|
| Compare with the replaced version | None | Misses older versions, parts and a PUT after a DELETE |
| Reference count per location | A lookup and a key for every PUT | A second disk read, and about 30 bytes per object |
| Keep released locations in the key's row | None | A deleted key keeps a row, which listings step over |
| **Name the key in the record, and check at delivery** | One more key written per released location | The collector pays the reads |

The first option stays as a shortcut that avoids writing the record.

## What the check at delivery missed at first

| Case | Result | Fix |
|---|---|---|
| Delete, put back, delete again | The first record became due seconds after the second deletion | An index of garbage by key and location; only the newest record is delivered |
| A skipped record stayed | The garbage count never returned to 0, and the record could repeat a newer one | The leader acknowledges such records through the log before it replies |
| Two parts of one upload share a location (found by the model test) | Delivered twice | Records are ordered by part number too |
| A PUT follows the delivery | The collector frees live bytes | The leader remembers its unacknowledged deliveries, and rejects the PUT |
| A PUT is evaluated while the fetch reads an older view | Both succeed | The leader keeps hashes of its last 16,384 to 32,768 offers, and the fetch withholds those |

The memory of deliveries ends with the term. A durable version needs a log entry for each fetch and a storage lookup for
each PUT while a page is outstanding. It would still accept the same PUT a moment after the acknowledgement, when a freed
location may be in use again. So the guarantee is for a location that returns within the grace period.

Records of format version 1 name no key. Checking one would mean scanning its bucket, so they are delivered as before.

## Write IDs

A DELETE needed a condition that identifies one write, but a version in an unversioned bucket had no sequence.

| Option | Weakness |
|---|---|
| Store a sequence in every version | 8 bytes per object |
| Compare the location | Equal after a PUT that reuses it, absent for an empty object, changed by `UpdateObjectLocation` |
| Make modification times unique | A key with over 1,000 writes per second drifts into the future |
| **Derive the ID from the time; store a sequence only if that ID is not above the bucket's last** | None found |

It needs no new encoding, because a null version could already have a sequence in a suspended bucket.
