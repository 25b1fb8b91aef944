# An import is complete or refused

> **Superseded in part:** the command's sort of locations, by [the last section](#the-checks-move-into-the-cell).

## Problem

At 4b33124 these exited 0: a truncated export, a key without its delete marker, one location under two keys, a location that a collector had freed, a size
without a location, `vol-12` read as Base64, and times in seconds. In an unversioned bucket a copy derived each write ID from the time, so the second write of
a millisecond got the ID of the first, and a conditional DELETE removed it.

## Decisions

The rejected options were not built.

| Question | Kept | Rejected |
|---|---|---|
| Truncation | A count in the first line. A file with `writeId` must have one, which also reveals a lost beginning | A trailer: its absence looks like another tool's file. A header line: every reader must skip it. A count in every line: two exports would differ everywhere. The error line of 4b33124, which a killed process cannot write |
| An empty input | Refused, since `export \| import` yields it when the export fails. An empty bucket exports one line | Accepting it, as the empty export of 4b33124. That needs `--confirm-count 0` |
| A missing latest version | Refused on evidence: `newerVersionCount`, or an explicit `"isLatest": false` | Requiring `isLatest`, which the format had documented as optional |
| Shared locations | The command sorts 128-bit fingerprints on disk, 41 bytes each. The same sort replaced the map of one key's version IDs | A map: gigabytes for 100 million objects. An index in the cell: a second row per object, in random order |
| Garbage under the same name | The cell streams its records into that sort, and applies the check of a PUT to each batch | A scan of all records per batch, which is quadratic |
| A collector during the import | The cell withholds the bucket's garbage | Repeating a batch if a delivery intervened: the repetition takes an acknowledged location for a new one |
| Acknowledged garbage | The bucket record keeps the position of its newest delivery. An older `writeId` needs a pending record | Keeping every freed location |
| Base64 | Any text that one of the four protobuf encodings produces | Only the padded standard form, which other tools need not write |

Three cases remain undetectable: a file without `writeId` that is cut at the end of a line, or whose garbage was acknowledged; and locations that a bucket of
another name has released.

## Cost

One 32-core machine with a load average of 50 to 97. `bench preload` of 8 million objects into 3 nodes with one processor each and 8 cells, alternating:

| | Node CPU per object, µs | Thousand objects/s per node core |
|---|---|---|
| 4b33124 | 4.87, 4.37, 5.12, 4.26, 4.33 | 94, 143, 108, 115, 135 |
| 7721594: the checks, and a stream window of 512 KiB | 4.80, 4.67, 4.58, 4.44, 5.00 | 112, 153, 150, 128, 105 |
| … and segments decoded by generated code | 4.39, 4.38, 4.33, 3.56, 3.92 | 135, 123, 129, 144, 171 |

Three earlier pairs of the first two rows gave 122, 174 and 154 against 144, 141 and 132, so the noise exceeds every difference in rate. In one profile a node
was 59% busy, and the generator used 2.5 µs per object.

| `bucket import` of 2 million lines | Seconds | CPU seconds | Peak MiB |
|---|---|---|---|
| 4b33124 | 8.1, 7.8, 9.6 | 17, 17, 19 | 930, 994, 962 |
| 7721594 | 9.9, 12.5, 11.1 | 24, 26, 24 | 565, 564, 530 |

The command parses each line twice, because protojson discards the Base64 text and the presence of `isLatest`. Its memory fell because a run is now also
limited in lines. Checking 100 million lines took 641 s and 595 MiB, and found the one shared location.

## The checks move into the cell

A direct caller of `ImportBatch` bypassed the checks for shared, released and missing locations and for missing versions, and a router's JSON still accepted
`vol-12`. The index in the cell had been rejected for its row per object in random order. It needs neither:

| Question | Kept | Reason |
|---|---|---|
| Where a location waits for the last batch | An 80-bit fingerprint, in one of 256 rows per batch | The rows of each batch sort after the earlier ones, so their tables need no compaction. An import of one batch stores none |
| Memory of the comparison | A few of the 256 partitions at a time | About 8,192 fingerprints fit in a CPU cache. With garbage records, each pass must scan them, so it takes 524,288 |
| A collision | Refuses the import | The probability is 4e-9 for 100 million locations, and `--allow-shared-locations` passes it |
| Counts between batches | A row beside the import record | Nodes of 4b33124 read that record too |
| Base64 in JSON | One decoder for the router and the command | It also ended the second parse of each line |

`bucket import` of 2 million lines in random order into one cell, alternating. The command and three nodes shared 7 cores of a busy 32-core machine. The
second row also has smaller buffers for gRPC and for tables, which were not measured by themselves.

| Checks | Seconds | CPU seconds of the command | Of the nodes |
|---|---|---|---|
| In the command (c19c25e) | 16.0, 16.5, 16.4 | 40, 41, 42 | 14.4, 14.1, 14.2 |
| In the cell | 15.3, 14.9, 15.5 | 36, 36, 38 | 14.8, 14.2, 15.6 |

That import was bound by its command, which hid the cost. A preload of 2.4 billion objects then took 984 s instead of 746 s, though on other machines. In
`BenchmarkPreload`, whose buckets mostly fit in one batch, the checks are 2% of the CPU samples. A larger bucket also stores, replicates and deletes 17 bytes
per location. With `--allow-shared-locations` and no garbage, no check reads those, so the cell now omits them, and `bench preload` sets that option.

One bucket of 6 million objects on three 1-core nodes, one run each on a busy machine. The last two rows include other changes to the nodes.

| Checks | Seconds | User CPU seconds of the nodes | MB written |
|---|---|---|---|
| None in the cell | 40.8 | 21.5 | 1,527 |
| In the cell | 46.8 | 24.5 | 1,826 |
| In the cell, with shared locations allowed | 42.5 | 22.6 | 1,527 |
