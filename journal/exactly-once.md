# Exactly-once retries

## Problem

Every mutation needs a replicated result that moves with its bucket. The obvious layout is one key
per request under the bucket's routing key. From the storage measurements (7 to 15 µs per blind
write, 2 to 4 µs per absent lookup) that costs a lookup, a write and later a delete, the last two on
three replicas: more than the object itself. That layout was estimated and not built.

## Options

| Option | Keys per write | First attempt | Weakness |
|---|---|---|---|
| Key per request | 1 and a tombstone | storage lookup | cost |
| Client sessions with sequence numbers | about 0 | memory | a JSON caller or a stateless router has no session |
| Key ordered by deadline, loaded lazily per deadline | about 0 | memory | a caller that sends only an ID gets a new deadline each time |
| **One page per log entry and expiry slot, hash table on the leader** | 1 per entry | memory | each new leader rebuilds the table |

## Measurements

`go test -bench . ./internal/dedup` on a shared 32-core EPYC virtual machine. Exploratory, single runs.

| Change | Result |
|---|---|
| Identify, look up and add one first attempt, with 600,000 results retained | 0.90 to 0.95 µs, no allocation except table growth |
| Rebuilding the table with 600,000 results (100,000 writes/s, 5 s deadlines), inserting one by one | 262 ms |
| The same, appending to the 256 shards first and then indexing one shard at a time | 75 ms |

The guess for the first version was 30 ms. Each insert missed the cache, and each shard was rebuilt
a dozen times while it grew.

## Traps

- vtprotobuf encodes map entries in random order, so the fingerprint of a request sums the hashes of
  map entries and chains all other fields.
- A duplicate can meet its original while that is evaluated and not committed. Answering at once
  would acknowledge a write that may never commit, so duplicates pass through the log too.
- "Deadline passed, not applied" is false for a caller that repeats its own ID and deadline after the
  result has expired. The cell answers "outcome unknown" there.
- Copied results expire on the destination's clock, while the span's time is frozen between handoff
  and activation. After a late activation a duplicate would be inside its deadline with no result.
  The first fix on paper was to let span time follow the largest clock offset seen during the copy.
  That shortens the garbage grace period by the length of any source outage. The version kept skips
  ahead by at most the longest deadline, and adds the skip to the span's grace period.

## Capacity per account

The first rule shortened the retention of new results to the call's timeout while a cell held a million of them. So
after 1.1 million writes of one account, another account's retry executed again 15 s later and undid a newer write.

| Option | Weakness |
|---|---|
| Refuse every write at the cell's limit | One account stops the writes of all others |
| A fixed limit per account | Either too low for one busy account, or too high for a hundred |
| Evict the busy account's oldest results | Breaks that account's guarantee silently |
| Spill to one stored key per result | A storage read for each first attempt |
| **Refuse an account that holds as many results as remain free** | One account gets at most half of the capacity |

The last is the dynamic threshold of shared-buffer switches, and has no parameter. A page stores routing keys and no
names, so the unit is the account's shard, the first 8 bytes of the key. The counts are rebuilt with the table after a
failover or a move. The options were compared on paper.
