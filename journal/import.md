# Importing buckets as tables

> **Superseded in part:** files without a count, by [import-completeness](import-completeness.md).

## Problem

PUTs loaded 7,000 objects/s per node core, so 2.4 billion objects on 48 cores would take two hours. They also cannot keep version IDs or times.
The target was 100,000 objects/s per core, with three replicas written.

## Decisions

| Question | Kept | Rejected |
|---|---|---|
| Who encodes tables | The leader, from sorted versions | The client. It would save most of the nodes' CPU, but makes the stored format an API, and lets a caller write rows that no request can |
| Who sorts | The command, by an external merge sort. It has then seen every line before it changes anything | The cell: overlapping tables need compactions. A temporary Pebble store in the command: it retries forever on a full disk |
| Unit of progress | A stream of 64 KiB messages that commits as one log entry, up to 1,000 buckets | One large unary request, which a node must buffer before it can refuse it |
| Where progress is stored | One row under the bucket's routing key, so it moves with the bucket | The cell's ownership state: an abandoned import would block `cell remove` |
| Another system's version IDs | A row from key and ID to the sequence. IDs that an index has assigned need none | Scanning the key's history, which is unbounded |
| File header | None; the first version carries the versioning state | A header or a count, which `grep`, `sort` and `split` would break |

Hiding an incomplete import looked free, because its bucket record does not exist. It was not: GET and LIST skip that record for recently read names,
since a current version used to imply its bucket. An import into a name that had existed would have been readable. The name cache is now valid only between
two ingestions of its store.

## Results

Exploratory, on a machine with a load average of 40: 10 million objects of `standard` into 3 nodes with one processor each and 8 cells, two runs.

| | Run 1 | Run 2 |
|---|---|---|
| Objects/s per node core | 145,000 | 134,000 |
| CPU per object, all replicas | 5.1 µs | 4.3 µs |
| Bytes written per object and replica | 89 | 87 |

The stores held 85 bytes per object, so nearly nothing was compacted. A node spent 37% of its CPU on validating and encoding rows, 28% on receiving and
decoding versions, and 8% on writing and fetching files.

On a 32-core AMD EPYC virtual machine with one shared disk, three runs each:

| `BenchmarkPreload`: 20 million objects, 6 nodes with one core and 20 replicas each, a contended host | |
|---|---|
| Objects/s per node core | 127,000, 155,000, 182,000 |

| `BenchmarkImportUnderLoad`: one bucket of a million objects, 6 nodes with 4 cores | |
|---|---|
| `bucket export` | 5.7, 4.7, 5.1 s |
| `bucket import`, with parsing and sorting | 9.1, 7.0, 6.7 s |
| Other buckets' p99 before | 2.4, 2.4, 2.3 ms |
| During the export | 6.4, 6.7, 7.0 ms |
| During the import | 21.0, 7.3, 8.9 ms |

The p99 misses its goal of 1.5 times. The cause was not isolated: the command shares the load generator's cores and writes its files to the nodes' disk.

The batches of one bucket run one after another, so one bucket does not use more nodes or cores. It loaded at 215,000 to 274,000 objects/s on the loaded
machine. Decoding the next message ahead, and encoding an export's JSON on several cores, were added afterwards; neither gain was measured by itself.

## The first seconds after a preload

On `dense`, 2,750 calls failed when the load began, 45 s after 200 million objects had been imported. The guess was a cold page cache. But `fincore` showed
every page of a local import resident after 60 s, and most nodes of that run read their disks once or twice a second after the warm-up. The block cache is
cold after an import, and the first touch of a page costs 15 to 20 µs on those machines. That explanation has not been tested.
