# Snapshots as files

> **Superseded in part:** the sender and the pacing, by [copy-pacing](copy-pacing.md).

A snapshot decoded every key on the leader, encoded it again on the receiver, and started from zero after any interruption.

| Question | Options | Choice |
|---|---|---|
| What to ship | Tables for `Ingest`, which refuses those with sequence numbers; or a Pebble checkpoint | The checkpoint. Backups use it too. |
| How to install it | Swap the database under open views; or rename the directory and restart the replica | The restart. It is the path that a crash between store and log already took. |
| How to recognize a file on resumption | A checksum, which makes the leader read everything first; or its name within a term | The name. The receiver verifies every block, so damage does not spread. |
| A stalled earlier attempt | Wait for it; or rename its directory | The rename |

Retries offer the same checkpoint for a minute, so a receiver that refuses costs the leader one flush per minute.
The stream of keys remained in 4b33124 for nodes of 556257d, and was then deleted. Until then the replica harness used it, so no test of `internal/replica` saw a replica stop and reopen after a snapshot. Wiping and rebuilding an old or a new node among old, new or mixed peers gave consistent scrubs.

## Rate and disturbance

One of three one-core nodes was wiped and fetched 20 replicas of 3.9 GiB in all, over TLS, while the other two served 1,000 uncached calls/s.
All shared one virtual disk, on a machine with a load average of 90 to 450 from other work, so the latencies prove little.

| Variant | MiB/s | GET p99 in ms, before → during |
|---|---|---|
| No yield between chunks | 117, 110, 107, 93, 82 | 37 → 96, 20 → 312, 19 → 197, 19 → 694, 18 → 226 |
| **Paced like a compaction** | 87, 64, 113 | 83 → 396, 26 → 117, 28 → 140 |

No call failed, and the aim of 1.5x is **missed**. In one profile a sender used 30% of its core and the receiver 74%, so we suspect the shared disk. A run on separate machines has to decide.
