# Calls that need a lost partition wait for it

**Known as** `lost-partition-stalls-calls`, from the design of the client. It had three parts.

| Part | State |
|---|---|
| One unknown part of a `DeleteObjects` made every failed entry unknown | [Fixed](deletion-part-ranges.md) |
| A `DeleteObjects` waits for nine tenths of its timeout | No fix exists. The call has one response, and a lost cell looks like one that holds an election until that ends. Any earlier response fails entries that the same timeout would have applied. A PUT to that cell waits as long |
| A page of `ScanBuckets` with usage fails while a partition of one of its buckets is down | No right answer exists, since only that cell has the counts. A page without one bucket's usage would read as zero to existing callers. `omit_usage` needs no other cell |

Both arguments come from reading. Nothing was built, and nobody has tried to refute them.
