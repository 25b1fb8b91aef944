# Replicating a bucket, and moving it without a freeze

**Problem.** Moving onto cellindex froze a bucket from its snapshot to the end of its import, an extrapolated 2.3 hours per
billion objects, and nothing could apply a replicated version (issue 51). A copy has references, not bytes, so two buckets
can free the same bytes.

## The order of PutVersion

| Option | Why not |
|---|---|
| The order of arrival | A late or repeated call makes an old version current |
| `last_modified_ms` | Not unique, and it disagrees with the commit order after a clock step |
| A tombstone per deleted version, so that a late call cannot revive it | A row for every deletion, without a bound. The caller orders a key's deletions instead |
| **The write ID** | Chosen. It already is an entry's position in its key, so a late version is one point write |

With one version ID, the higher write ID stays. A replaced entry is then never the latest unless its successor is, so no
call scans for an entry to promote. A restore can lower the write ID of `null`: the replicator sees `is_superseded`, and
deletes first. A repeated call never releases a hold, because it may be an old one.

A late version invalidates the listing of a deletion's `Lookahead`. The existing counter for that is per bucket, and a
replicator would have starved every deletion that needs a long scan. A second counter is per hash of the key.

## One owner of the bytes

| Option | Why not |
|---|---|
| `garbage pause` in the destination | It covers the whole region, and `garbage resume` would deliver everything |
| A confirmation flag, as for an import | An option is no protection |
| The standby writes no garbage records | The source can have a pending record for a location that another version still has. Emptying the old source would make it deliverable |
| The standby withholds all its garbage | The old source never frees what it released before the cutover |
| **Its removals write records that `FetchGarbage` drops** | Chosen. Such a record supersedes the earlier ones of its location, deletes the rows of parts, and needs no read and no new encoding |

The same state refuses the front ends' writes, so demoting the source is the cutover's fence. Three other paths could
free another region's bytes, and are closed: the offer of a refused PUT, `UNREFERENCED` for a write that was copied and then
deleted with the old source, and a restore to a time before the change of owner.

**A wrong guess:** that the records which the source wrote as an owner are always its own to deliver. A tester promoted a
lagging standby, which still referenced a location that the source had released, and both regions freed it. They are the
source's only once the new owner has every change. So a demotion drops them by default, and a cutover withholds them until
its last changes are applied. Dropping them during that time would have leaked the records that fall due in each cutover.

## The replicator

- **The checkpoint is in the standby.** A file would tie the command to a machine, and stay ahead of a recovered standby.
  A recovery of one partition keeps the first partition's checkpoint, so it also lists the partitions' history IDs.
- **Each attempt takes a new writer ID.** A call with an unknown outcome can commit after a later one, and so can the calls
  of a killed process. One comparison at commit covers both, and also a second replicator and two opposite cutovers.
- **The first copy is a resynchronization:** a merge of two exports. An import stores 140,000 versions per second against
  51,000, but hides the bucket and resumes only with the same input, so it would have been a second path.
- **The copy alternates with the feed** every 2 s, and ignores the changes of keys that it has not reached. Otherwise a
  copy that outlasts the feed's retention would never end. It therefore uses `start_at_end`, not an export's cursor.
- **A batch keeps the last change of each version** and sends all at once. In feed order, a hot key would advance by one
  change per round trip.

Two bugs were found after the first commit. A checkpoint that was due when the source had just been deleted ended the attempt
before the last removals (8 of 15 runs of a scenario whose timing had changed). And, by reading, the delayed claim of a killed
process made its successor exit as if it had been taken over.

## Measurements

`BenchmarkCutover`: two regions of three nodes and four cells, the replicator and 256 writers share 10 reserved cores of a busy
machine, on loopback, at c7334d6c, before the benchmark used TLS and the cutover
released the source's garbage, which is one more call. The bucket has 500,000 objects. A follower runs, and `--cutover` takes over from it. The pause is the
longest write that began at the source and succeeded at the destination.

| Partitions in each region | Writes/s | Write pause, ms (target 5,000) | Whole command, ms |
|---|---|---|---|
| 1 | 17,800; 16,700; 17,700 | 65; 70; 52 | 826; 742; 677 |
| 4 | 19,700; 19,800; 20,500 | 91; 67; 54 | 695; 631; 544 |

With TLS and that call, at 8ef06917, the pauses were 45, 57 and 44 ms with one partition, and 37, 50 and 52 ms with four,
at 17,100 to 21,000 writes per second.

The first copy, always of an unsplit bucket, wrote 49,600 to 64,200 versions per second in the twelve runs. The pause has about
15 sequential calls, so it grows with the round trip between the regions. That was not measured.

## A thousand partitions

Two local regions of 3 data nodes and 8 cells each had the bucket in 1,024 partitions, and shared 4 cores with the command and one writer of
240 to 560 PUTs per second. The bucket had up to 19,797 small objects, and the exports were equal afterwards.

| Step | Result |
|---|---|
| First copy of 3,811 objects, with the feed's start | 11 s |
| `--follow` for 25 s | A lag of 9 ms to 1.2 s. The command used 0.9 cores |
| Three cutovers, the last two with a comparison of all keys | 13, 16 and 26 s, with write pauses of 2.8, 2.7 and 2.0 s |

`fetchHistoryIDs` and the hold had parsed the whole routing map for each call. They now use the client's parsed map. That change was
made before these runs, so its gain was not measured. Nor were real links, or large partitions.
