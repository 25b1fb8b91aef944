# Design journal

Each entry records one design decision: the problem, every option with its numbers, and what failed. Its figures are
those of the code at that time. [The docs](../README.md#documentation) describe today's product, and
[Performance](../docs/performance.md) has the current figures.

## Request path

| Entry | Subject | Superseded |
|---|---|---|
| [quorum-reads](quorum-reads.md) | Reading on any replica without a leader, and hedging | |
| [proxies](proxies.md) | Batching a hot replica's calls on other nodes | |
| [follower-overload](follower-overload.md) | Keeping a follower's reads under admission | |
| [event-loops](event-loops.md) | One event loop per node instead of goroutines per connection and cell | The `TaskQueue`, by [follower-overload](follower-overload.md) |
| [request-path](request-path.md) | One read protocol for hundreds of clients, and what each mechanism gains | The read protocol, by [quorum-reads](quorum-reads.md); the remedy for a hot cell, by [proxies](proxies.md); workers and direct writes, by [event-loops](event-loops.md) |
| [slow-leaders](slow-leaders.md) | Leaving a slow leader, and calling an unreachable one | Forwarding through a follower, by [proxies](proxies.md) |
| [read-lease](read-lease.md) | A lease that two clocks check, and why it is off by default | |
| [transport](transport.md) | Records on TCP instead of gRPC streams | The limit of one frame in flight, by [request-path](request-path.md); direct writes, by [event-loops](event-loops.md) |
| [admission](admission.md) | Fair queues and overload | Inline execution, by [request-path](request-path.md); workers, by [event-loops](event-loops.md) |
| [follower-reads](follower-reads.md) | Reading on the followers of a busy leader | The protocol, by [quorum-reads](quorum-reads.md); the trigger, by [proxies](proxies.md) |
| [routing](routing.md) | Routing keys and the map | |
| [cell-isolation](cell-isolation.md) | What a lost cell costs the others | |
| [request-limits](request-limits.md) | Refusing a request before decoding it | |
| [interfaces](interfaces.md) | The cost of every call through every interface | The gap of unbounded scans, by [long-scans](long-scans.md) |
| [read-confirmation](read-confirmation.md) | Confirming reads from the client | **Entirely,** by [request-path](request-path.md), and then by [quorum-reads](quorum-reads.md) |
| [congestion](congestion.md) | Pacing the frames to a congested node | **Entirely,** by [request-path](request-path.md), and then by [proxies](proxies.md) |

## Data model

| Entry | Subject | Superseded |
|---|---|---|
| [data-model](data-model.md) | The stored layout of versions, uploads and garbage | The lack of an index by location, by [location-reuse](location-reuse.md) |
| [exactly-once](exactly-once.md) | Retaining results for retries | |
| [location-reuse](location-reuse.md) | Locations that a key uses more than once, and write IDs | |
| [long-scans](long-scans.md) | Bounding the work that other accounts wait for | |

## Replication

| Entry | Subject | Superseded |
|---|---|---|
| [replication](replication.md) | Driving the Raft library | |
| [replication-messages](replication-messages.md) | Messages and syncs per write | |
| [raft-log](raft-log.md) | The log's files and syncs | |
| [replica-parts](replica-parts.md) | Splitting the driver into parts that own their state | |
| [protocol-version](protocol-version.md) | New log effects during a rolling upgrade | |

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

## Moves and copies

| Entry | Subject | Superseded |
|---|---|---|
| [table-shipping](table-shipping.md) | Shipping tables outside the log | |
| [snapshot-files](snapshot-files.md) | Snapshots as the files of a checkpoint | The sender and the pacing, by [copy-pacing](copy-pacing.md) |
| [copy-pacing](copy-pacing.md) | The source and the rate of a copy | |
| [import](import.md) | Importing buckets as tables | Files without a count, by [import-completeness](import-completeness.md) |
| [import-completeness](import-completeness.md) | Refusing an import that lacks data or references freed bytes | The command's sort of locations, by its last section |
| [moves](moves.md) | The journal and the handoff of a move | Copying through the memtable, by [table-shipping](table-shipping.md) |
| [move-tables](move-tables.md) | Encoding and verifying a span as tables | Sending tables through the log, by [table-shipping](table-shipping.md) |
| [cutover-latency](cutover-latency.md) | Slow calls during a move | Sending tables through the log, by [table-shipping](table-shipping.md) |
| [catch-up](catch-up.md) | Log retention and snapshots of a large cell | The snapshot stream, by [snapshot-files](snapshot-files.md) |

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

## Control and operations

| Entry | Subject | Superseded |
|---|---|---|
| [control-cell](control-cell.md) | Operations that survive their coordinator | |
| [placement](placement.md) | Limiting the overlap of cells | |
| [load-balancing](load-balancing.md) | Balancing by cost and headroom | Predicted utilization and copies for load, by [hot-cell-balancing](hot-cell-balancing.md) |
| [hot-cell-balancing](hot-cell-balancing.md) | Relieving hot cells, cheapest remedy first | |
| [operator-limits](operator-limits.md) | Bounding what one command or setting can do | |
| [client-view](client-view.md) | Showing what clients experience, and rate limits | |

## Testing

| Entry | Subject | Superseded |
|---|---|---|
| [history-checking](history-checking.md) | Checking the histories of real processes | |
| [promise-check](promise-check.md) | An independent check of the promises, and a review of changed fault tests | |
| [simulation](simulation.md) | Simulating a whole region | |
| [backup-simulation](backup-simulation.md) | Checking backups, restores and imports under random faults | |
| [mutation-tests](mutation-tests.md) | Testing the tests with planted bugs | |
| [ci-time](ci-time.md) | Compiler flags for CI on two cores | **Entirely:** CI sets no compiler flags |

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
| [baseline](baseline.md) | The first complete build | |
| [real-machine-runs](real-machine-runs.md) | The layouts on real machines, with quorum reads, proxies and the event loop | |
| [real-machines](real-machines.md) | The first runs of the test region | Frame pacing, by [request-path](request-path.md); leader balancing by calls per second, by [load-balancing](load-balancing.md) |
| [hot-cell](hot-cell.md) | The hottest cell on 1-core nodes | Frame pacing, by [request-path](request-path.md), and then by [proxies](proxies.md) |
| [deep](deep.md) | A region with more data than memory, in which every node is saturated | The rule that defers appends and limits read rounds under congestion, by [quorum-reads](quorum-reads.md); the rate of copies, by [copy-pacing](copy-pacing.md) |
