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
| A PUT follows the delivery | The collector frees live bytes | The cell records its unacknowledged deliveries, and rejects the PUT |
| A PUT is evaluated while the fetch reads an older view | Both succeed | The leader keeps hashes of its last 16,384 to 32,768 offers, and the fetch withholds those |

After the acknowledgement the same PUT is accepted, because a freed location may be in use again.

## Deliveries that survive a failover

The first version kept deliveries in the leader's memory, so a failover, a move or 65,536 further deliveries lost them.

| Option | Decision |
|---|---|
| A stored key per delivered location | Rejected: two more writes per location, and a lookup for each PUT |
| The hashes in the bucket record | Rejected: every batch rewrites that record, and a page adds 8 KB |
| Load all deliveries at the start of a term | Rejected: unbounded work during a failover |
| **The range of delivered records in the bucket record, and their hashes in a cache** | Chosen. About 18 bytes while a page is outstanding |

A page with records now commits one log entry, which replaces the separate removal of obsolete records and the read confirmation.
A PUT reads nothing more, except the first one of a term in a bucket with an outstanding page, which loads that page. Beyond 65,536
unacknowledged records, or 4,000 of one bucket after a failover, PUTs in the affected buckets look in the index of releases.

## The cost of a page

The manual of 4b33124 gave 1.0 ms for a `FetchGarbage` of 1,000 records, and a later run 9.9 ms. That looked like a regression since 4b33124, but its
binary takes as long. A page made one or two seeks per record to find newer records of its location, and read the import record for each chunk. It now scans
a backlog of up to 16 times its size instead. Three alternating runs on 7 cores of a busy machine; the last three rows time only the read, in the cell:

| Page of 1,000 records, ms | 4b33124 | Before | After |
|---|---|---|---|
| Go client, all of one key | 9.6, 10.3, 9.2 | 10.3, 11.9, 10.8 | 4.5, 5.9, 5.8 |
| All of one key | | 4.2, 3.7, 3.9 | 2.3, 1.4, 1.7 |
| Random keys, a backlog of 7 pages | | 12.9, 10.3, 7.3 | 8.8, 6.8, 4.9 |
| Random keys, 100 pages, which are still searched | | 31, 21, 17 | 20, 15, 23 |

The references of each key must still be read, and the delivery committed, so 1.0 ms was not reached.

## Records of format version 1

They name no key, and were at first delivered unchecked.

| Option | Decision |
|---|---|
| Never deliver them | Rejected: it leaks all garbage of the last grace period |
| A migration that assigns keys | Rejected: an unreferenced location has no key, and can still be put back afterwards |
| Scan the bucket for each page | Rejected: 100 million rows for 1,000 records |
| **Scan it once for 65,536 records, in steps across calls** | Chosen. Offers during the scan withhold their locations |

## The index of releases is not amortized

It costs one stored key per released location. A key per batch cannot be found by object key, so each page would scan a whole
grace period of its bucket's garbage. Writing the key only for a location that was put back needs the read that PUT must not have.
Neither was built.

## Write IDs

A DELETE needed a condition that identifies one write, but a version in an unversioned bucket had no sequence.

| Option | Weakness |
|---|---|
| Store a sequence in every version | 8 bytes per object |
| Compare the location | Equal after a PUT that reuses it, absent for an empty object, changed by `UpdateObjectLocation` |
| Make modification times unique | A key with over 1,000 writes per second drifts into the future |
| **Derive the ID from the time; store a sequence only if that ID is not above the bucket's last** | None found |

It needs no new encoding, because a null version could already have a sequence in a suspended bucket.
