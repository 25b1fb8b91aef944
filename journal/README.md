# Design journal

Each entry records one design decision: the problem, every option with its numbers, and what failed. Its figures are
those of the code at that time. [The docs](../README.md#documentation) describe today's product, and
[Performance](../docs/reference/performance.md) has the current figures.

The entries on single bugs have [their own index](bugs/README.md).

## Request path

| Entry | Subject | Superseded |
|---|---|---|
| [quorum-reads](quorum-reads.md) | Reading on any replica without a leader, and hedging | |
| [proxies](proxies.md) | Batching a hot replica's calls on other nodes | |
| [follower-overload](follower-overload.md) | Keeping a follower's reads under admission | |
| [event-loops](event-loops.md) | One event loop per node instead of goroutines per connection and cell | The `TaskQueue`, by [follower-overload](follower-overload.md) |
| [request-path](request-path.md) | One read protocol for hundreds of clients, and what each mechanism gains | The read protocol, by [quorum-reads](quorum-reads.md); the remedy for a hot cell, by [proxies](proxies.md); workers and direct writes, by [event-loops](event-loops.md) |
| [slow-leaders](slow-leaders.md) | Leaving a slow leader, and calling an unreachable one | Forwarding through a follower, by [proxies](proxies.md) |
| [read-lease](read-lease.md) | A lease that two clocks check, and why it is off by default | Deleted, by [term-checks](term-checks.md) |
| [transport](transport.md) | Records on TCP instead of gRPC streams | The limit of one frame in flight, by [request-path](request-path.md); direct writes, by [event-loops](event-loops.md) |
| [admission](admission.md) | Fair queues and overload | Inline execution, by [request-path](request-path.md); workers, by [event-loops](event-loops.md) |
| [follower-reads](follower-reads.md) | Reading on the followers of a busy leader | The protocol, by [quorum-reads](quorum-reads.md); the trigger, by [proxies](proxies.md) |
| [routing](routing.md) | Routing keys and the map | |
| [cell-isolation](cell-isolation.md) | What a lost cell costs the others | |
| [request-limits](request-limits.md) | Refusing a request before decoding it | |
| [interfaces](interfaces.md) | The cost of every call through every interface | The gap of unbounded scans, by [long-scans](long-scans.md) |
| [read-confirmation](read-confirmation.md) | Confirming reads from the client | **Entirely,** by [request-path](request-path.md), and then by [quorum-reads](quorum-reads.md) |
| [congestion](congestion.md) | Pacing the frames to a congested node | **Entirely,** by [request-path](request-path.md), and then by [proxies](proxies.md) |
| [client-zone](client-zone.md) | A client prefers its zone; a router's readiness | When it leaves the zone, by [replica-choice](replica-choice.md) |
| [replica-choice](replica-choice.md) | Choosing the replica of a read, and its hedge, by one estimate of latency | |
| [method-table](method-table.md) | One table of API methods, and generated forwarding code | |
| [region-choice](region-choice.md) | Which region a list of endpoints means | |
| [cpu-budget](cpu-budget.md) | A CPU budget per stage, and the benchmarks that check it | |
| [client-partitions](client-partitions.md) | Listings, usage and deletions across partitions are complete by the cells' answers | |
| [connection-health](connection-health.md) | One state per connection in the client and in a proxy, and why two ways to forward remain | |
| [deferred-tasks](deferred-tasks.md) | Reads overtake applies for up to 3 ms; a share of the loop starved them. Profile-guided builds and huge pages gained nothing | |
| [term-checks](term-checks.md) | The client confirms a leader's read in the same round trip; the safety argument; the lease is deleted | |
| [independent-clients](independent-clients.md) | A saturated node gets no term checks, and a loop that needs several cores adds goroutines at once. Priorities and spread reads gained nothing | |
| [tls-records](tls-records.md) | Built, measured and removed: no CPU gain on an idle machine | |
| [write-admission](write-admission.md) | Writes waited behind admission | |
| [cache-misses](cache-misses.md) | A cache miss costs 650 ns, but prefetching a connection showed no gain. No change of replication, syncs or scheduling saved over 3%. Why an idle node misses 0.01 cores | |
| [client-reader](client-reader.md) | One reader loop per client process; the regression by term checks; the preload | |
| [hot-replica-hold](hot-replica-hold.md) | Each adaptive rule measured alone; when a replica stops being hot | |
| [interface-gaps](interface-gaps.md) | The methods through each interface; the JSON transcoder | |
| [router-overload](router-overload.md) | A router queues and refuses calls; its CPU per call, and why both targets are missed | |

## Data model

| Entry | Subject | Superseded |
|---|---|---|
| [data-model](data-model.md) | The stored layout of versions, uploads and garbage | The lack of an index by location, by [location-reuse](location-reuse.md) |
| [exactly-once](exactly-once.md) | Retaining results for retries | |
| [location-reuse](location-reuse.md) | Locations that a key uses more than once, and write IDs | |
| [long-scans](long-scans.md) | Bounding the work that other accounts wait for | |
| [method-costs](method-costs.md) | The audit of each method's cost, and the floods that check it | |
| [location-owner](location-owner.md) | The data plane checks the generation and the owner of a location | |
| [record-kinds](record-kinds.md) | One table of record kinds, bucket settings and room for attributes | |
| [version-changes](version-changes.md) | One function through which every version changes, and its cost | |
| [order-by-object-key](order-by-object-key.md) | Parts, completions and releases in key order, their migration, and the plan for spans inside a bucket | |
| [front-end-settings](front-end-settings.md) | One revision in the bucket record; the conditions that expiry needs | |
| [object-lock](object-lock.md) | Locks live in the version; a majority of voters' clocks, read on demand, starts and ends a retention | |
| [partition-records](partition-records.md) | Counters, garbage, bucket state, retries and import across splits and merges | |
| [partitions](partitions.md) | A partition is an owned span clipped to a bucket; splits raise no epoch; wire, restore, export and automation | |
| [change-feed](change-feed.md) | Positions in span time, a cursor per key range, and one stream per partition | |

## Replication

| Entry | Subject | Superseded |
|---|---|---|
| [replication](replication.md) | Driving the Raft library | |
| [replication-messages](replication-messages.md) | Messages and syncs per write | |
| [raft-log](raft-log.md) | The log's files and syncs | |
| [replica-parts](replica-parts.md) | Splitting the driver into parts that own their state | |
| [protocol-version](protocol-version.md) | New log effects during a rolling upgrade | |
| [moves-on-slow-disks](moves-on-slow-disks.md) | Writes that meet a move while all disks become slow | |
| [slow-disks](slow-disks.md) | One rule for leadership transfers, and other reactions to slow disks | |

## Storage

| Entry | Subject | Superseded |
|---|---|---|
| [storage](storage.md) | Pebble's settings and the row cache | |
| [storage-mechanisms](storage-mechanisms.md) | Which optimizations stay, by the gain of each | The removal of the range cache, by [range-cache](range-cache.md) |
| [range-cache](range-cache.md) | Cached listings, and batch deletions | |
| [storage-cpu](storage-cpu.md) | Views, memtable sizes, cold stores and panics in Pebble | |
| [write-path](write-path.md) | CPU per write, and its roofline | The use of huge pages, by [storage-mechanisms](storage-mechanisms.md) |
| [listing-cost](listing-cost.md) | CPU per listing, and tombstones | The range cache, by [range-cache](range-cache.md) |
| [tail-latency](tail-latency.md) | Background work that delayed calls | The use of huge pages, by [storage-mechanisms](storage-mechanisms.md) |
| [memory-budget](memory-budget.md) | One memory budget per node | |
| [garbage-collector](garbage-collector.md) | Sizing the Go heap | The limit of the heap, by [memory-budget](memory-budget.md) |
| [disk-faults](disk-faults.md) | Bad sectors, panics and full disks | |
| [scrub](scrub.md) | What a scrub reads | |
| [slow-log-rotation](slow-log-rotation.md) | Changing log segments without stopping the writes | |
| [log-journal](log-journal.md) | One group commit for the logs of a node; why only leaders wait for it | |
| [memtable](memtable.md) | The store's own memtable, direct lookups, the cache of filters and indexes, and compactions | |
| [direct-scans](direct-scans.md) | Scans without Pebble's iterator, which scans are cached, the roofline of GET and LIST, and the gaps to PostgreSQL | |
| [write-cost](write-cost.md) | The profile and roofline of a write; flush sizes, the depth of L0, and why the encoding stayed | |
| [overlapped-misses](overlapped-misses.md) | Listings that a follower evaluated twice; prefetches in batches; why huge pages lost again | |

## Moves and copies

| Entry | Subject | Superseded |
|---|---|---|
| [table-shipping](table-shipping.md) | Shipping tables outside the log | |
| [snapshot-files](snapshot-files.md) | Snapshots as the files of a checkpoint | The sender and the pacing, by [copy-pacing](copy-pacing.md) |
| [copy-pacing](copy-pacing.md) | The source and the rate of a copy | The rate, by [background-budget](background-budget.md) |
| [import](import.md) | Importing buckets as tables | Files without a count, by [import-completeness](import-completeness.md) |
| [import-completeness](import-completeness.md) | Refusing an import that lacks data or references freed bytes | The command's sort of locations, by its last section |
| [moves](moves.md) | The journal and the handoff of a move | Copying through the memtable, by [table-shipping](table-shipping.md) |
| [move-tables](move-tables.md) | Encoding and verifying a span as tables | Sending tables through the log, by [table-shipping](table-shipping.md) |
| [cutover-latency](cutover-latency.md) | Slow calls during a move | Sending tables through the log, by [table-shipping](table-shipping.md) |
| [catch-up](catch-up.md) | Log retention and snapshots of a large cell | The snapshot stream, by [snapshot-files](snapshot-files.md) |
| [store-contract](store-contract.md) | Listings, cut responses, deletions and credentials of the backup store | |
| [unverified-imports](unverified-imports.md) | Why every import of locations needs a confirmation and a count; exports to a descriptor | |
| [ordered-settings](ordered-settings.md) | The control cell orders every change of the backup and garbage settings except a pause | |
| [bucket-file-speed](bucket-file-speed.md) | Resumable exports; the CPU time of `bucket export` and `bucket import` | |
| [bucket-replication](bucket-replication.md) | The order of `PutVersion`, standby buckets, the replicator and its cutover | |
| [move-whole-files](move-whole-files.md) | Whole files are not built. The source's unexplained wait was a read from tmpfs; the serial encoder remains | |
| [slow-snapshot-receiver](slow-snapshot-receiver.md) | Why a receiver reports its progress by a read of one byte | |

## Restart and recovery

| Entry | Subject | Superseded |
|---|---|---|
| [node-restart](node-restart.md) | The order of work after a restart | The rate of rebuilds, by [snapshot-files](snapshot-files.md); the rule for full disks, by [disk-faults](disk-faults.md) |
| [old-disks](old-disks.md) | Detecting empty, outdated and cloned disks | |
| [cell-recovery](cell-recovery.md) | Recovering cells, their spans and the control cell | |
| [continuous-backup](continuous-backup.md) | Backup and restore | Retries of a restore, by [exact-restores](exact-restores.md); the layout, by [backup-chain](backup-chain.md) |
| [backup-chain](backup-chain.md) | Gaps, clones and damage in a backup | The checks and the open cases, by [backup-marks](backup-marks.md) |
| [backup-marks](backup-marks.md) | Deleted last files, forks, and checking the whole window | |
| [exact-restores](exact-restores.md) | Restoring once, without freed locations, and on a full disk | |
| [history-id](history-id.md) | A deadline names its history, which replaces the resume clock | |
| [one-restart-procedure](one-restart-procedure.md) | One plan, check, fence and start for a replica, an archive, a backup or nothing | |
| [recovery-confirmations](recovery-confirmations.md) | Stopped nodes, uncommitted writes, unmapped cells and mixed releases: what a recovery now refuses | |
| [release-limit](release-limit.md) | Garbage waits for a limit that the control cell has committed, which alone proves an older state safe | |
| [saturated-restart](saturated-restart.md) | Restarting 1,024 cells on one saturated disk | |

## Control and operations

| Entry | Subject | Superseded |
|---|---|---|
| [control-cell](control-cell.md) | Operations that survive their coordinator | |
| [placement](placement.md) | Limiting the overlap of cells | |
| [load-balancing](load-balancing.md) | Balancing by cost and headroom | Predicted utilization and copies for load, by [hot-cell-balancing](hot-cell-balancing.md) |
| [hot-cell-balancing](hot-cell-balancing.md) | Relieving hot cells, cheapest remedy first | |
| [operator-limits](operator-limits.md) | Bounding what one command or setting can do | |
| [client-view](client-view.md) | Showing what clients experience, and rate limits | |
| [upgrade-floor](upgrade-floor.md) | Refusing nodes below protocol version 4 on every connection, although the previous release declares no version | |
| [protocol-6](protocol-6.md) | Protocol version 6, and what remains of version 4 | |
| [zones](zones.md) | Racks and zones as one concept; getting zones into a running region; the layout that `init` refuses | |
| [replica-host-parts](replica-host-parts.md) | Splitting the replica host by job | |
| [background-budget](background-budget.md) | One budget for background work | |
| [region-size-costs](region-size-costs.md) | Costs that grow with the region | |
| [split-relief](split-relief.md) | Splits follow the latest reports and rising load, and make up to eight parts | The share of the node, by [split-backlog](split-backlog.md) |
| [split-backlog](split-backlog.md) | Background work yields to a new backlog. A split near saturation still fails calls in some runs | |
| [leader-return](leader-return.md) | Leaders in a rolling restart near capacity | |
| [rebuild-near-capacity](rebuild-near-capacity.md) | The background work of a rebuild, and the cell that bears a deficit | |

## Testing

| Entry | Subject | Superseded |
|---|---|---|
| [history-checking](history-checking.md) | Checking the histories of real processes | |
| [promise-check](promise-check.md) | An independent check of the promises, and a review of changed fault tests | |
| [final-check](final-check.md) | An independent check with partitions, zones, feeds, locks, replication and an upgrade; the earlier reproductions | |
| [simulation](simulation.md) | Simulating a whole region | |
| [backup-simulation](backup-simulation.md) | Checking backups, restores and imports under random faults | |
| [mutation-tests](mutation-tests.md) | Testing the tests with planted bugs | |
| [ci-time](ci-time.md) | Compiler flags for CI on two cores | **Entirely:** CI sets no compiler flags |
| [cost-of-bug-fixes](cost-of-bug-fixes.md) | What the fixes of protocol version 6 cost | |
| [changed-tests](changed-tests.md) | A judgement of the tests that were changed after a failure, and of those that fail now and then | |
| [older-bugs](older-bugs.md) | The state of 34 older losses, wrong answers and leaks | |
| [impossible-fixes](impossible-fixes.md) | Why no fix exists for eight of them, and the attempts to refute that | |
| [bufconn-stale-deadline](bufconn-stale-deadline.md) | A test network failed reads after a cleared deadline | |
| [recovery-test](recovery-test.md) | An independent test of release limits, restarts and histories: five finds, and the runs without one | |
| [settings-and-migration-tests](settings-and-migration-tests.md) | Independent tests of the ordered settings and of the migration by object key | |
| [zone-disk-region-tests](zone-disk-region-tests.md) | Independent tests of zones, slow disks, the choice of region and the upgrade floor | |
| [surviving-mutants](surviving-mutants.md) | Three mutants that survived the changes of protocol version 5 | |
| [newcomer-trial](newcomer-trial.md) | A new operator follows the manual through installation, every recovery and the upgrade | |
| [earlier-releases](earlier-releases.md) | The complete notes of the first four releases | |

## Measurement

| Entry | Subject | Superseded |
|---|---|---|
| [load-generator](load-generator.md) | Many clients, probes and the floor | |
| [scenario-command](scenario-command.md) | One command for a layout, histories of thousands of cells, and the rack alarm | |
| [generator-overload](generator-overload.md) | A generator above its capacity | |
| [etcd-comparison](etcd-comparison.md) | One cell against etcd | The ratios to unbatched etcd, by its first section |
| [saturated-cell](saturated-cell.md) | The roofline of a saturated cell, and attempts to reach it | |
| [bulk-load-and-audit](bulk-load-and-audit.md) | Loading and auditing one large bucket | Preloading by PUT, by [import](import.md) |
| [one-machine](one-machine.md) | Figures of earlier releases that were not measured again | |
| [earlier-figures](earlier-figures.md) | The figures that the manual had before the fifth release | By [final-figures](final-figures.md) |
| [final-figures](final-figures.md) | Every run of the fifth release against 6d4c551, b5bbf82, PostgreSQL and etcd | |
| [baseline](baseline.md) | The first complete build | |
| [real-machine-runs](real-machine-runs.md) | The layouts on real machines, with quorum reads, proxies and the event loop | |
| [real-machines](real-machines.md) | The first runs of the test region | Frame pacing, by [request-path](request-path.md); leader balancing by calls per second, by [load-balancing](load-balancing.md) |
| [hot-cell](hot-cell.md) | The hottest cell on 1-core nodes | Frame pacing, by [request-path](request-path.md), and then by [proxies](proxies.md) |
| [deep](deep.md) | A region with more data than memory, in which every node is saturated | The rule that defers appends and limits read rounds under congestion, by [quorum-reads](quorum-reads.md); the rate of copies, by [copy-pacing](copy-pacing.md) |
| [overloaded-leaders](overloaded-leaders.md) | Transferring leaderships off a node with long queues; built, and removed without a measured gain | |
| [where-time-goes](where-time-goes.md) | The phases of a call on real machines, beside their limits | |
| [structure-cost](structure-cost.md) | What protocol version 5 costs the request path | |
| [capacity-evidence](capacity-evidence.md) | Measuring the capacity requirements | |
| [real-links](real-links.md) | The new request path and partitions on real machines | |
| [dense-at-the-limits](dense-at-the-limits.md) | A zone's loss and a cold restart on slow disks, after the fixes of the reads | |
| [peak-and-deep](peak-and-deep.md) | The full region's rate, a billion objects, a power loss, and more data than memory on real machines | |
