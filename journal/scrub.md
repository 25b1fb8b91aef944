# What a scrub reads

## The failure

`cellindex verify --tls --duration 8m` with seed 12188852729929930492 failed at e144b7f. Fault 210 inverted a byte of a table on one replica, and
the scrub that followed did not find it. Seven seconds later a background operation read the block, 0.7 s before fault 211 rolled back a second
replica. Both became suspect and the cell stopped.

The replica's files gave the cause. The byte was in data block 554 of 894, among the objects of a bucket that had moved out of the cell. A range
deletion in L0 covered the block, and the scrub was only a scan of all keys, which seeks past such blocks. On a copy of the store, with its manifest cut
back and its log replayed to the scrub's entry, the scan succeeds and `VerifyFiles` reports the block.

Wrong guesses:

- The injector ignored the scrub's error, so the scrub might never have run. Its entry was in the replica's log.
- The only deletion of that bucket in the retained log follows the scrub, which seemed to refute the theory. The bucket had moved out, in and out again.
- A replay from a later manifest did read the block. It had ingested the bucket's table twice, and with two live versions of a key, `NextPrefix` steps
  through deleted versions too. Whether a scan reads a block depends on the shape of the tree.

## Other latent damage

The injector restarts the node that it corrupts, so it cannot show damage that only a restart finds. `TestScrubLeavesNoDamageForARestartToFind` damages a
running replica, scrubs, and restarts it while another is down. Before the fix the cell lost its majority for each of a table, the log and the manifest.

| File | Was read by | A scrub now |
|---|---|---|
| Table blocks that are deleted, cached, outside every virtual table, or filters | Compactions and later calls, if at all | Verifies every block of each live file |
| Log segments | A restart, or a lagging follower | Verifies every synced record |
| Pebble's `MANIFEST` and `OPTIONS` | A restart | Compares them with a CRC of what Pebble wrote |
| Incomplete staged tables | A snapshot, or reads after the ingestion | Compares them with their replicated CRC |
| The replica's `manifest` | A restart | Rewrites it from memory |
| Identity, generation, routing map | A restart | Ignores them: two have a second copy, and peers have the map |

## Options

| Option | Verdict |
|---|---|
| `DB.CheckLevels`, `DB.ScanInternal` | Not built. They iterate over keys through the block cache. |
| `Reader.ValidateBlockChecksums` | Not built. It omits value blocks and decompresses the others. |
| **`Reader.Layout` and `block.ValidateChecksum`** | Chosen |
| Pinning the tables with an iterator | Not built. It would keep obsolete tables for twice as long. An error counts only if the file is still live afterwards. |
| Reading through the page cache | Only where direct I/O is unavailable. A cached page hides damage until a reboot, which may hit all replicas at once. |
| Pebble's record reader for its manifest | Not built. It cannot tell damage from an append in progress. |

The price was that two replicas with damage in unused blocks became suspect in the same scrub, and their cell stopped.
[scrub-majority.md](bugs/scrub-majority.md) has the fix.

## Cost

These ran on 9 cores of a shared machine. For 2 million objects, the scan hashes 149 bytes per object and the tables add 88. In three runs, the scan
took 0.54 to 0.75 s of CPU without hashing, and the verification 0.47 to 1.17 s.

One cell on three nodes had 500,000 freshly loaded objects and 10,000 calls/s. Old and new builds alternated. A run without a scrub lasted 8 s. A run with two
consecutive scrubs lasted 32 s, of which the old build scrubbed for about 24.

| | Before | After |
|---|---|---|
| Duration of a scrub, s | 12, 12, 12 | 23, 23, 23 |
| p99 without a scrub, ms | 5.0, 5.1, 4.3 | 4.5, 5.2, 6.0 |
| p99 with scrubs, ms | 27.1, 4.5, 4.6 | 5.0, 4.7, 4.5 |

The 27.1 ms are unexplained. [history-checking.md](history-checking.md#a-corrupt-block-that-outlasted-a-scrub) has the fault runs after the fix.

## Unreadable sectors

A read error first only restarted the replica. A restart repeats the scrub only until its entry is flushed, and a large store needs over a minute to
reach the sector, so it would never have the six consecutive failures that cause a rebuild. Making it suspect would stop a cell in which two replicas meet a transient error. It now gets the count of six at once: a cell with a leader
rebuilds it, and one without gets it back after 8 s.
