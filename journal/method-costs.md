# What each method costs, and what it is charged

**Problem.** Admission charges a call by its request. Testers had found two methods whose cost depends on stored data instead. So the row of every method in
`index/methods.go` was compared with what its prefetch, evaluation and log entry can read or write.

| Method | Work beyond its charge | Decision |
|---|---|---|
| `PutBucketVersioning`, `PutObjectLockConfiguration`, `PutBucketChangeFeed` | They log the whole configuration, twice with a feed | Charged as a full page, like the other settings |
| `AcknowledgeGarbage` | One ID can rewrite a chunk of 512 KiB | The same |
| `CompleteMultipartUpload` | Up to 9,999 omitted parts | [Only the listed ones are touched](bugs/largest-entry-election.md) |
| `DeleteBucket` | The uploads of each partition | [Scanned once per round, outside the log](bugs/split-deletion-scans-uploads.md) |
| `DeleteObjects` | The results of its other parts | [Each page once](bugs/deletion-rescans-results.md) |
| `PutVersion` | The key's whole history, while the bucket had delivered garbage | Read only if a location has a garbage record, or the request needs one |
| `FetchGarbage` | The history of each key | [Continues across calls](bugs/long-history-stops-garbage.md) |
| `ResolveLocation`, listings over tombstones, `ScanBuckets` | A long scan ran to its end after the timeout | It stops. One seek over tombstones cannot be interrupted |
| Any mutation with a long scan | Up to 32 expired ones ran in turn | Only the account's last one continues, so that its retry finds a result |
| The deletion of a key's last version after a purge | It steps over the tombstones, for about 20 ms | Unchanged. Beyond 4,096 it delays only itself. Avoiding the scan needs a stored flag for each key, which was not attempted |
| `GetObject` with a part number | A manifest of 10,000 parts | Unchanged. Batches are sized by measured time |
| The others | None found | |

## The floods

`test/floods` keeps 2,000 calls of each of the 44 methods in flight for 8 s. The two buckets have 32 partitions with boundaries of 1 KiB, a feed and documents of
256 KiB. They hold versions and uploads of 10,000 parts with keys and locations of 1 KiB, a key with 5 million parts, and 100,000 uploads in each of two
partitions. Three nodes have a budget of 1 GiB. Nodes and callers shared four cores and a tmpfs with other work. CI runs a small state with 64 calls.

The first run had the new exchange and the continued check of garbage, and none of the other changes. The second had those too. The third also had the
[limits on waiting calls](bugs/split-settings-unavailable.md) and the [separate batches](bugs/flood-delays-neighbors.md). No call of another account failed in any.

| Slowest call of another account, s | First run | Second | Third |
|---|---|---|---|
| `CompleteMultipartUpload` | 5.1 | 0.08 | 0.07 |
| `PutBucketVersioning`, `PutObjectLockConfiguration`, `PutBucketChangeFeed` | 1.5, 1.9, 2.2 | 0.15, 0.19, 0.21 | 0.14, 0.19, 0.09 |
| `PutBucketStandby`, with a checkpoint of 1 MiB | 2.8 | 2.6 | 1.5 |
| `DeleteObjects` | 1.2 | 2.2 | 0.7 |
| Any other | 1.7 | 1.1 | 1.8 |
| Highest resident memory, MiB | **1,057** | 973 | 989 |
| Work after the last call, s | 2.4 | 1.2 | 2.3 |

The first run exceeded the budget by up to 3% in three floods of writes. The cause was not found, so no change can be said to have fixed it.
Under their own floods, the import calls were answered only 1 to 120 times per second; that was not examined. In the third run, 19% of the flooding
`DeleteBucket` calls timed out, and none before. That is probably the limit of 256 waiting calls.

Four of the large floods were also run on the code before all of these changes. They failed, because the scans of `ResolveLocation` still ran a minute after
their calls. The small size was not run on that code.
