# Resumable exports, and the speed of bucket files

**Problem.** An export ended with its node, had no key range, and only the command line could run one (issue 51). That
command took 13 µs of CPU per object, where a spike took 3.7 (issue 48).

## Resuming

| Option | Why not |
|---|---|
| Keep the snapshot on the other replicas | Server state for each export, on three nodes, that a move must carry too |
| Resume at the last complete key | The client would hold one key's versions, which can be millions |
| Count a range before exporting it | A second scan before the first page |
| **A position in each page, and a new snapshot from it** | Chosen. It has the bucket ID, the key and the sequence of the next version |

The file then has several snapshots, as that of a split bucket already had. Each page states the change cursor of the keys
whose newest version has been returned, so a key that two snapshots share gets the earlier cursor.

The first line can no longer know the count. The writer holds back one line, and raises the count there before it writes
more lines than it has stated. The last line corrects the sum downwards. Every truncation thus still states more than it has.

## Speed

`BenchmarkBucketFile` on 10 reserved cores of a busy machine, with three nodes: a925eb3 and the new code alternately, three
runs each. A line has a key, a size, an ETag, a location, a time and a content type.

| Command | Versions | Before | After |
|---|---|---|---|
| Export, the command's CPU µs per version | 2,000,000 | 18.3, 15.1, 18.8 | 2.4, 2.3, 2.3 |
| Export, s | 2,000,000 | 9.8, 7.8, 10.2 | 3.3, 3.1, 3.0 |
| Export, ms | 10,000 | 114, 109, 98 | 70, 62, 67 |
| Export, ms | 10 | 42, 36, 38 | 44, 34, 45 |
| Import, the command's CPU µs per version | 2,000,000 | 19.0, 16.1, 16.6 | 7.3, 7.1, 6.9 |
| Import, s | 2,000,000 | 14.0, 12.1, 13.4 | 10.9, 11.2, 11.5 |
| Import, ms | 10,000 | 282, 275, 231 | 183, 164, 164 |
| Import, ms | 10 | 46, 43, 37 | 46, 32, 46 |

- **Export.** `protojson`, `json.Compact` and a goroutine per 64 lines gave way to the router's field-by-field writer. The
  command of 6d4c551 wrote the same bytes for 1,000,000 such versions. The node now encodes each version into its page at once. That
  change was not timed alone, and the command's CPU time does not include it.
- **Import.** `protojson` and the check of Base64 were 53% of the command's profile. A parser for flat lines in the order of
  an export replaces them, and falls back for any other line: one with metadata, tags, parts or escapes gains nothing. Before
  that change, the new code took 14.4 and 14.2 s and 18.9 µs, like a925eb3. Its elapsed time falls less, because parsing was
  already parallel, and the batches commit one at a time.
- Small buckets cost the start of the process, which did not change.
