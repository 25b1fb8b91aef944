# The notes of the first four releases

The changelog had grown to 7,000 words, mostly on single bugs and on releases from which no rolling upgrade starts. It now
summarizes those releases. These are their complete notes, with the changes that programs and scripts needed.

## Fourth release, 2027-01-10

Commit 6d4c551. It stores data in format version 3, and has protocol version 4. It only fixes bugs.

### Upgrade steps

A rolling upgrade starts from the [third release](#third-release-2027-01-09). The stored data and the backups of every
release open.

1. Finish any interrupted `init` with the release that began it.
2. Issue again each certificate of your own authority whose identity has anything but
   one role and named accounts. It now has no role. Also replace any that `cert issue --accounts ""` made: it permits
   every account.
3. Restart the nodes in waves. **A node cannot return once all nodes of one of
   its cells are upgraded:** the cell then has protocol version 4, and the data
   directory format version 3. Recoveries are fully fenced once every node is upgraded. The previous release cannot
   read the backup of such a cell, so upgrade the nodes that restore it or a bucket that it once owned, and the control
   nodes. `cell recreate` needs upgraded data nodes.
4. Run `node remove` for each destroyed node. Moves, `cell add` and `cell remove` wait while most nodes do not answer.
5. Upgrade the command line, routers, Go clients and gateways, which have fixes of their own. Keep a gateway's new file
   `location-prefix` with its data directory.

| If a program or script | Then |
|---|---|
| Runs `cell recover` from a replica that is older than the time for which garbage is withheld, or before all nodes of its cell are upgraded, from a replaced replica that stopped during a write, or from an archive of an incarnation that the previous release has replaced | Use `cell restore`, or add `--accept-freed-locations` |
| Runs `cell recreate` while another cell has the copy of a moving span or a replica that missed its move, or a recovery or restore whose plan has an `outdated` span | Add `--accept-freed-locations` |
| Expects `UNREFERENCED` from `ResolveLocation` just after the write deadline | Expect `PENDING` for up to the grace period while a replica is down since before the last election, and for a write from before a recovery |
| Runs `cell export-archive` without access to the region | Pass `--endpoints`, or `--keep-uncommitted` if the region is gone |
| Confirms an earlier plan of `cell restore` | Add the `--min-backup-time` that the plan prints |
| Restores the backup of a restored region, or runs `garbage resume` in it, after its source has released later garbage. Any release counts if an earlier release restored the region | Add `--accept-freed-locations` |
| Runs `maintenance end` for a node that had another reservation within 12 hours | Pass the `--id` that `maintenance begin` prints |
| Runs `backup enable` while most nodes are down, or replaces a lost store while one is | Start or remove those nodes. Until then the backup is provisional, and only an upgraded control cell ends that |
| Runs `init --from-backup` on a backup that ends within a bucket restore | Expect exit code 1, and run the `bucket restore` that it prints |
| Lists a new node in a repeated `init` | Start it with `--join` |
| Treats `span_time` or an ID as small, or reuses a deadline after a recovery | Expect both to jump by decades when a cell is recovered, recreated or restored |
| Runs an earlier command that reads stored data, such as `backup verify` | Upgrade it. It refuses the backup of a cell of protocol version 4 |
| Repeats a mutation with a later deadline | Expect `DEADLINE_TOO_FAR_AHEAD` beyond the usual limit |
| Calls `ImportBatch` or `CancelImport` | Set `request_id` or `import_id` |
| Imports versions without `writeId` into a bucket name that has delivered garbage | Add `--confirm-bytes-exist` |
| Imports earlier versions after `cell recreate`, a lost span, `init --from-backup` with a cell before protocol version 4, or any command that needed `--accept-freed-locations` | Add `--confirm-bytes-exist` |
| Offers one location under several keys | Expect `LOCATION_COLLECTED` while it is delivered and not acknowledged |
| Runs several exports of one account on one node | Expect all but one to three of them to wait |
| Sends a request body at less than 64 KiB per 10 s | Expect the call to fail |
| Has a certificate or key file with NUL bytes, as in UTF-16 | Save it as ASCII. It is refused, where a part of it was skipped |
| Passes a size with a fraction of a byte, such as `1.5` | Give a whole number or a unit |
| Sends the gateway a header, parameter or XML element that it ignored, such as a public ACL | Remove it. The gateway answers 501 |
| Reads `control_backup` of the routing map with a front end's certificate | Use a viewer's |

### Changed

- A backup writes a mark after every segment, which raises its cost.
- Three nodes outside each cell record the end of its backup, which delays garbage
  by up to a minute. If most of them are down, or were not upgraded while the cell ran, `cell recover` and
  `cell restore` need `--accept-freed-locations` for a state that is older than the restore window.
- `cell remove` and disputed spans wait for a stalled backup. A move waits until its destination has all its voters.
- A recovered or restored cell withholds its garbage for one restore window, and a bucket until its restore finishes.
- If an earlier release has recovered or recreated a cell, `bucket restore` refuses the times whose writes that lost.
- `cell restore` works beside a surviving replica that is older than the backup.
- A replica on copied files waits for a leader or for its peers. Silent data
  nodes count against the witness quorum even if they host the control cell.
- While a voter lags, its leader sends log marks to three nodes outside the cell.
  A restarted replica waits up to 0.5 s for them.
- A damaged replica runs until its cell can spare it. The problem `cell_damaged` shows that.
- The audit log omits the requests of callers without the role, and limits their rate. A node with a stalled disk refuses
  administrative calls, and the command turns to another.
- The problem `restore_unfinished` shows a bucket whose restore has stopped, also after `init --from-backup`.
- `PutObject` takes `if_match_write_id`, `if_match_tags` and `compared_version_id`, with which the gateway copies a key
  onto itself.
- A node's block cache shrinks while its heap exceeds its share of the memory budget.
- `GetBucket` takes `omit_span_time`, with which it commits no log entry. The Go client's `MaxCalls` keeps a lost cell
  from holding all connections of a gateway.
- Nodes and routers close idle connections at a limit, instead of running out of file
  descriptors. The gateway bounds its idle connections, and completes the requests that a rate limit has admitted.
- A move is canceled after 60 failed fences, and exceeds its rate limit by what live writes add.

### Fixed

- A write just after an import could destroy imported versions, and a retried import could undo deletions.
- A write could commit after its deadline, take effect twice after a move, or be reported as rejected after its commit.
- A rejected `DeleteBucket`, a refused import and a failed export changed data. Some exports could not be imported.
- The gateway took unknown requests for a plain PUT or DELETE, and ignored conditions and checksums. s3cmd saw its
  buckets as empty.
- A disk that was reverted in place to its last seconds could vote, although a node outside its cell was reachable.
- A copied or incomplete replica could vote, and one replica ID could exist twice. Both lost acknowledged writes.
- Repeated, concurrent or partitioned recoveries could revive discarded replicas, give a span two owners, or delete a
  cell.
- Span time could go back when a node of the previous release ran `cell recover` for an upgraded cell.
- A cell that was lost just after it had reached protocol version 4 could be recovered onto nodes of the previous release.
- Overlapping recoveries could leave a span unavailable, and a recovery's plan could date the loss too late.
- The guard could permit a stop that cost a cell its majority, and `--nodes-file` could omit nodes.
- A restore could return a wrong state, discard intact files, or reference freed locations. `backup verify` could skip
  cells.
- A recovery or a partition could undo `garbage pause` or `backup enable`.
- A store outage of over 10 minutes left a gap in the backup, however little a cell had logged.
- Malformed account limits granted every account, a router's certificate passed as a node's, and a viewer could exhaust
  nodes.
- Moves, ranged GETs, imports and unread replies could exhaust a node's memory. Long scans and retained results could
  stop a cell.
- Drained nodes, duplicate nodes or changed addresses kept a region down after a power loss. One unreadable file stopped
  a node, and one error page of the backup store made nodes look dead.
- A lost cell, a stale route or another account's limit failed the calls of healthy cells.
- A lost proxy delayed another cell's writes by 0.3 s. A call could time out if its proxy or leader was cut off just
  after an answer.
- One malformed table could end every start of its node, and one that could not be opened occupied a core.
- Several drains, moves, removals and scrubs never ended.
- New and restored cells were placed on failed disks, which `status` now reports as `disk_failed`. Nodes of another
  region could register.
- One account's long scans, or one certificate's incomplete requests, blocked other accounts. Follower reads and pauses
  made rate limits count wrongly.
- A drain or `cell remove` failed a running export, a move could escape `garbage pause`, and a router kept the cached map of
  a lost region.
- A large `DeleteObjects` caused elections, round trips of 1 s prevented them, and a leader with too little bandwidth
  kept leading. A leadership could go to a follower with a backlog of reads.
- A leader whose address accepted connections and never answered kept leading, also in the control cell. One with a
  blocked port could fail calls.
- The balancer returned leaders to a node that accepted no connection.
- Drained nodes displaced the witnesses of log marks.
- Thousands of clients that started together could stop small nodes and routers for as long as they retried. A client
  with tens of thousands of waiting calls ended some after their timeout.
- A leader executed a write with its own `commit_deadline` after its timeout had ended in the queue.
- Commands took effect without an audit record on a full disk, and some JSON errors had no reason or outcome.
- One corrupted download from the backup store could restore an earlier routing map without notice, or be reported as
  the loss of a cell. A proxy's page could be cached as the bucket's region, which stopped the backup of a cell.
- A proxy's status 200 could count as a stored backup upload. An import over a slow link never finished, a write could
  repeat an imported version ID, and an export to `/dev/stdout` replaced the redirected file.
- A cell that was regaining its voters after a recovery could stay one short.
- Addresses after a comma and a space, and an appended authority with a byte order mark, were ignored.

## Third release, 2027-01-09

Commit 2a452cb. It stores data in format version 2 and backups in layout 2, and has protocol version 3.

### Upgrade steps

A rolling upgrade starts from the [second release](#second-release-2027-01-08), whose nodes and clients keep working
beside new ones. **Nodes of the first release do not,** so first upgrade such a region and its clients to the second
release. The stored data of both releases opens, and existing backups stay restorable.

1. Install the new `deploy/cellindex-node.service`. It permits a `file://` backup, reads S3 credentials from
   `/etc/cellindex/node.env`, and denies the node every capability and device.
2. Restart the nodes in waves. **A cell whose nodes have all been upgraded cannot
   return:** it uses protocol version 3 and backup layout 2. Moves between nodes of
   different releases are refused or canceled meanwhile. A region of unequal machines then copies some replicas to its
   larger nodes.
3. Upgrade the command line. `bucket import` and `bucket restore --confirm` also need upgraded nodes. **Do not verify or
   restore a backup with an older command or control node,** which sees only what was written before the upgrade.
4. Upgrade routers and Go clients, for hedged reads and proxies.
5. Load the new dashboard and alert rules, which add `CellindexBackupBroken` and `CellindexClientCannotReachNodes`.
6. Delete each backup that you disabled before the upgrade. It can reference freed locations, and is not marked as
   retired.
7. If the `endpoint` of the backup URL has a password, remove it and change it. It was never used, and `audit.log` and
   the routing map contain it.

| If a program or script | Then |
|---|---|
| Reads `cellindex_replica_slow_handovers_total` | Read `cellindex_replica_slow_transfers_total` |
| Relies on the read lease behind a router | Add `--accept-read-lease` to `router start`, if no node shares its machine |
| Passes `--id` to `maintenance begin`, or calls `StartOperation` for a maintenance | Pass the same ID to `maintenance end` or `ReleaseNodes` |
| Shortens the restore window or grace period, or changes the backup URL | Add `--confirm`. In `UpdateRetention`, set `confirmed`, also to disable the backup |
| Disables or replaces a backup whose store is not writable | Add `--abandon-store` |
| Moves every data directory of a stopped cell, or copies it to another disk | Afterwards run `backup enable URL --confirm` |
| Calls `RestoreBucket` | Pass a `restore_id` from `AllocateRestoreID`. A request without one could repeat, and is refused |
| Restores from a damaged or retired backup, or one in which a cell lags | Add `--accept-loss` or `--accept-freed-locations`, as the refusal says |
| Runs `backup verify` | Expect a failure whenever a restore of the region would name a loss, as for a lagging cell |
| Waits for a bucket move | Allow more time on a busy source node, whose bandwidth for copies now applies. `--snapshot-rate` is its upper limit |
| Imports a filtered export, an empty file, shared locations, or sizes without a location | Add the flag that the error names |
| Calls `ImportBatch` with such input | Set the field of `ImportOptions` that matches the flag |
| Uses `ObjectVersion.IsLatest` in Go | It is a pointer now, so that `false` can mark a noncurrent version. Use `new(true)` and `GetIsLatest` |
| Sends a router JSON with Base64 that no encoder produces, such as `vol-12` | Encode the bytes. Several such texts were one location |
| Parses the output of `bucket export` | Accept `writeId`, `bucketVersionCount`, and the one line of an empty bucket |
| Calls `scenarios/run` or `scenarios/report` | Use `cellindex scenario`, which reads the same host list |

### Added

- Any replica answers a GET or LIST after an exchange with a majority. The
  read needs no leader unless a pending write affects it.
- The Go client and the router hedge a slow read to another replica.
  `Stats.Hedges` counts the copies.
- A hot replica names other nodes as proxies, which batch its calls.
  `Stats.ProxiedCalls`, `cellindex_node_hot_replicas` and `cellindex_node_forwarded_calls_total` show that.
- A backup checks and repairs itself. Uploads carry a checksum, and work with Object
  Lock. `backup enable --upload-interval` sets their cost, to which the checks add listings.
  Leaders merge old log segments, and record a high-water mark.
- A backup that two copies of a region have claimed stops expiring, and a restore
  from it needs `--accept-loss fork`.
- `init --from-backup` prints the time after which writes may be lost. The plan of a recovery says if it cannot name
  every affected bucket.
- `status`, the console, the metrics and the dashboard show the backup's state, lag and errors, and a paused garbage
  collection.
- `cellindex scenario` runs a layout's loads and faults on many machines, and prints one table of
  results.
- `verify record` works with thousands of cells, which `--generator-count` divides among machines.
- Workload files can change the hot bucket periodically, and give it ascending PUTs or a hot key.

### Changed

- A node runs its request path on one event loop, which takes less CPU per call.
- Nodes cache ranges that are listed repeatedly, give the busiest replicas larger memtables, and read less from the
  disk after a restart. `DeleteObjects` with version IDs is faster.
- The balancer treats the hottest cell first. It moves other cells' leaders away, then the cell's
  replicas to stronger nodes, and only then a bucket. Nodes with more cores get
  more replicas.
- Followers send snapshots, which survive a change of leader. The
  rate of copies follows a node's idle cores.
- A bucket move is paced by its source node's bandwidth for copies, also without `--rate-limit`. That
  bandwidth falls once the node's calls wait over 50 ms.
- The Go client and the router space their frames to a hot replica, and keep spreading reads after an `OVERLOADED`. They
  redial a node that is down once for all of its cells, which takes less CPU during an outage.
- A follower's reads pass through admission, so an overloaded one refuses them.
- A cell admits a call that would wait up to 3.5 s behind its account's, and lowers that limit only once it has refused
  one.
- Writes wait less behind a large `DeleteObjects`.
- Followers replace a leader that has stepped down without waiting for their timeout.
- `FetchGarbage` is faster for a short backlog.
- In idle time, a node reads the indexes and filters of its tables, and makes a part of its block cache
  resident.
- A replica whose flush or compaction has crashed its node is rebuilt. After two such crashes it stays
  quarantined, and the node's other replicas keep running.
- `rack_unreachable_by_clients` and `node_unreachable_by_clients` need reports from two client hosts. Those of one host
  are the problem `client_cannot_reach_nodes`.
- The `object` and `bucket` commands and the S3 gateway never use the read lease.

### Fixed

- A restore stopped silently at a gap in the backup, which a drain, a rebuild or a dead member could leave. It also
  ignored deleted last segments and a deleted routing map. One cell without a snapshot blocked the restore of a region.
- A copy of the data directories wrote into its original's backup, and an empty mount point passed for the backup store.
- A leader could skip the backup for its whole term, and a jump of its clock could expire the restore window. With a
  long window, listings of the backup timed out.
- A delayed request repeated a finished `bucket restore`, and a resumed one removed concurrent writes. A restore did not
  undo `UpdateObjectLocation` on a part.
- A disabled backup, a cell that had missed a longer window, or the source of a restored region restored references to
  freed locations. `ResolveLocation` ignored `garbage pause`.
- A restore could fill a node's disk. It or an ingestion then hung.
- A restored region dropped its settings, and the plan of a recovery omitted the buckets that had just moved in.
- `bucket import` accepted truncated exports, keys without their latest version, and shared or freed locations. The
  cell now refuses them, also in `ImportBatch`, and a copy keeps each `write_id`.
- A client could abandon every attempt of a call on a slow cell, to try other possible owners of its bucket.
- An import or export failed if its bucket's last known cell had been removed.
- `maintenance end` without `--id` released a named reservation.
- A bucket that returned to a cell within ten minutes duplicated its retry results.
- After a power loss, a scrub could report a healthy log as corrupt.
- `GOGC` or `GOMEMLIMIT` disabled the heap budget. Many large requests, or full caches in a small budget, exceeded it.
- A lookup of `ACCOUNT/BUCKET/KEY` named a wrong cell, `calls_slow` could name an idle bucket, and a move that waited
  for the backup reported a timeout.
- The S3 gateway URL-encoded the `Prefix` of `ListObjects`, and stored `aws-chunked` in `Content-Encoding`.

## Second release, 2027-01-08

Commit 4b33124. It stores data in format version 2, and has protocol version 2.

### Upgrade steps

Nodes and clients of the first release work beside those of the second, so a region serves throughout this upgrade.

1. Check each node's settings. `--cache-size` now includes memtables, and must fit in the memory. Rates below 1 KiB/s
   and a scrub interval below 1 s are refused.
2. Move `--dry-run`, `--cancel` and other flags that are not settings from variables and files
   to the command line.
3. Restart the nodes in waves. Each converts its data directory to format
   version 2. A node can return to the first release only with an empty data directory, and **a cell whose nodes have
   all been upgraded cannot return.** Moves between nodes of different releases are refused or canceled meanwhile.
4. Add the job `cellindex-region` of `deploy/prometheus.yaml`, then load the new alert rules.
   `CellindexAccountOverloading` replaces `CellindexOverloaded`, and alerts on problems name their cell or node in the
   label `subject`.
5. Once every node is upgraded, enable the backup. Imports and `LOCATION_COLLECTED` also need upgraded
   nodes.

| If a program or script | Then |
|---|---|
| Uses `Config.DisableTermCheck` or `Stats.FailedTermChecks` of the Go client | Delete them. Nodes now confirm every read |
| Calls `Client.Map().Routes()` | Call `ListSpans()`. `Map` returns a `cellindexv1.RoutingMap`, which replaces `client.RoutingMap` |
| Calls a router by gRPC-Web | Use gRPC or JSON |
| Passes an empty `--if-match`, `--if-none-match` or `--version-id` | Omit the flag. An empty value exits 2 |
| Repeats `maintenance begin` on a node | Pass the same `--id` each time. Another reservation is refused |
| Runs `maintenance end` for a dead node | Add `--no-wait`. The command now exits 1 if a node stays down or cannot serve |
| Drains or removes over 40% of the nodes or cells within an hour | Add `--confirm-count` |
| Passes `bench --echo-duration` | Remove it, and measure the floor |
| Parses the result files of `bench` | Read them with `bench report --output json` of the same release. They are now binary |
| Runs `bench preload` to rewrite objects, or against the first release | Add `--put`. The default now imports, and continues an earlier preload |

### Added

- Continuous backup to a directory or S3, with `bucket restore`, `cell restore` and
  `init --from-backup`.
- `garbage pause` withholds all garbage records, and `garbage grace-period` changes their delay.
- `bucket export` and `bucket import` copy every version of a bucket as JSON Lines.
- `UpdateObjectLocation` and `object update-location` change the location of a version or
  part.
- Versions have a `write_id`, and a DELETE can be conditional on it, on the size or on the
  time.
- `status`, `account locate`, the console and the metrics show what clients see.
  Routers serve `/metrics`, and front ends can use `client/clientmetrics`.
- `limit set` bounds the call rate of an account or bucket.
- `node start --read-lease` saves a round trip per read.
- `node start --memory-budget` bounds a node's caches, memtables and heap. Its default honours `memory.high`.
- `Client.ConnectAll` connects a front end before it takes traffic.
- `cell recover --from-archive` and `cell export-archive` bring back
  data that returns after a recovery.
- `operation cancel` ends any operation.
- `verify blast-radius` and `verify restores`, and `bench --clients` and `--collect-garbage`.

### Changed

- A cell leaves a slow leader by itself, and a client that cannot reach a leader calls it through a follower.
- A full minority of a cell's disks no longer refuses writes, and a replica with an unreadable table is rebuilt.
- A restarted replica waits for its whole cell or a quorum of witnesses. A
  node that changes its address must not also run at the old one, nor on an outdated disk.
- `cell recover` and `cell recreate` are refused while the old majority may still run. `cell recover` lists the affected
  buckets.
- Moves, rebuilds and drains ship tables outside the log, and resume. `--snapshot-rate` counts
  their bytes, and defaults to 256 MiB.
- A move waits while a voter of its destination is down or behind, and `move list` says why.
- Balancing follows measured cost and headroom, and can add a cell for a hot bucket. The default
  limit of 30,000 calls/s per cell is gone.
- Rack names that differ only in case, separators or leading zeros are one rack. Replicas move if a rack then holds a
  majority.
- The control cell of a region with 5 replicas grows to 5 voters.
- `init` and `cell add` are refused beyond the nodes' capacity, and so is a repair delay
  above 24 h.
- Nodes no longer cache listed ranges, so a workload of listings alone takes more CPU.
- The Go client builds on Windows, and no longer links Pebble.
- `verify check` fails if a call failed or took over 5 s. Declare a deliberate loss of cells with
  `--outage`.
- `bench` also fails after a failed call in its warm-up.

### Fixed

- A node on an old copy of its disk could confirm a deposed leader or lose writes, and a clone of a region could stop
  the original.
- A power loss during a log write, or a restart after a failed sync, could drop synced entries.
- `FetchGarbage` delivered a location that its key still referenced. Records from before the upgrade are checked by a
  scan of their bucket, during which pages are empty.
- One account's writes could shorten the retention of another's retry results. The busy account is now
  refused.
- One request could take gigabytes of memory. Every port now refuses an oversized
  request before decoding it.
- One operator's `maintenance end` released another's reservation.
- An empty condition made an `object` command unconditional.
- The S3 gateway's paged listings skipped keys after one with a control character, and listed delete markers apart from
  versions. It now also supports every delete and completion condition, and sends no version ID for an unversioned
  bucket.

## First release, 2027-01-08

Commit 556257d. It stores data in format version 1. Data of development builds opens unchanged. Compared with those
builds:

### Added

- `cell recreate` restarts a cell that has lost every replica, without its buckets.
- `cell repair-spans` gives an owner to each span that overlapping recoveries have left unavailable.
- `cell recover` determines the owner of each span whose move the surviving replica has missed, and lists what each
  loses.
- `control recover` keeps automation settings, drains and removals.
- `status` and the metrics show unflushed bytes.
- `bench audit --list` checks large buckets by listing them.

### Changed

- Clients read from followers while a cell's leader is busy, and space their frames to a congested node.
- The Raft log uses direct, asynchronous I/O where the file system supports it.
- Previous leaders return after a power loss, and a cell queues a new backlog instead of refusing it.
- Moves send tables and verify journaled writes by digest. A move to a cell with a node of an earlier build is refused
  or canceled.
- `--snapshot-rate` defaults to 128 MiB, and large cells retain up to 1 GiB of log for a lagging replica.
- Flushes, compactions, snapshots and statistics scans yield to calls. A store flushes after 28 MiB instead of 12.
- Nodes cache listed ranges, free the space of expired retry results, and warm the page cache after a restart.
- `DeleteObjects` with version IDs takes linear time, and `ListBuckets` scans a large account once instead of for each
  page.
- An element of `--endpoints` that is not `HOST:PORT` is a usage error.
- The S3 gateway answers `InvalidObjectState` for an object whose bytes it lacks.
- `bench` above its capacity counts the unsent calls as failed, and reports the run as void.
- `verify` and `verify record` save the history even if the audit fails.

### Fixed

- A second recovery during a dispute could give a span two owners. Such a recovery is now
  refused.
- Recovering the source of a move deleted the destination's complete copy, even if it was newer or the only one.
- A recovered cell reused the version IDs of lost writes, so a delete with such an ID removed a newer version.
- Corruption in deleted keys, cached blocks, the Raft log or a manifest could outlast a scrub. A
  scrub now verifies whole files, and takes longer.
- An `AcknowledgeGarbage` call with unordered IDs and long locations could stop all writes of its cell.
- Calls that waited for a lost cell delayed the same client's calls to other cells, and flooded the former owner of a
  moved bucket.
- A client that was redirected to a lost or removed cell never tried the bucket's current owner.
