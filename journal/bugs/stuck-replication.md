# A replication or cutover could not finish, and left no region writable

**Found** by independent testers of replication, certificates and migration.

| Case | Cause | Fix |
|---|---|---|
| Any permanent failure after the demotion | Nothing undid it | The command gives the destination a new writer ID, and then promotes the source at the revision that it read before. So does an attempt that needs a new copy |
| A rate limit of 7 calls/s | One refusal restarted ten calls, and an empty page of the feed reset the backoff and the timeout | Each call is repeated by itself, and only changes count as progress |
| A version of over 8 MiB, even after its deletion | The limit of a call was below what an upload can reach | The limit is 15 MiB. 10,000 parts with the largest fields have under 14 MiB |
| A time before 1973, from a wrong clock | `PutVersion` had the import's check for seconds | The replicator sets `allow_any_time` for such a version |
| `LOCATION_COLLECTED` for a shared location | It counted as permanent | It is retried until the acknowledgement |
| Four copies in each direction | Each kept one region's export slot while it waited for the other's | Each export is read in windows, and closed between them |

| Option | Why not |
|---|---|
| Promote the source under `WITHHOLD` without reaching the destination | No cutover can have promoted that, but an operator can |
| Send a large version's parts in several calls | It needs stored, unfinished versions in a standby, and their cleanup |
| Open the exports in the order of the region IDs | A split bucket opens one per partition, and the comparison of a conflicting key two more |
| Store no wall time before 1973 | The versions of earlier releases would remain |

**Cost.** A node must hold 30 MiB for the largest call, for which its heap needs about 128 MiB. A comparison buffers up to
two windows of 32,768 versions. The eight opposite copies of 100,000 objects took 29 s on 4 shared cores.

**Tests.** Those of `replication_progress_test.go`. Each fails on the previous release.
