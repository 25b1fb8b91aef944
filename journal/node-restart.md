# Restarting a node, and its background cost

> **Superseded in part:** the rate of rebuilds, by [snapshot-files](snapshot-files.md); the rule for full disks, by [disk-faults](disk-faults.md).

Unless stated otherwise, figures are from an otherwise idle 32-core EPYC machine, with all nodes on loopback and TLS on.

## Order of work after a restart

Replays run in cell order on every node, concurrently with the witness check. Counted at the file system interface, a node with
8 nearly empty replicas issues 86 syncs until all of its cells are healthy, and 3 per second when idle, of which one is the generation.

Compactions were first released as soon as every replica knew a leader. After a power loss on real machines, they then wrote
20 to 130 MB/s per node while cold reads needed the disk for 15 to 25 s. They then waited another 20 s, and now wait until the tables
have been read once ([storage.md](storage.md#cold-start)). The gain of waiting has not been measured by itself.

The witness wait was 2 s whenever any witness was silent, so every restart during an outage of the control cell paid it. It now ends
250 ms after the last peer has answered.

## A stall that looked like the disk

Writes paused for 0.6 to 0.7 s in most runs with a SIGTERM. The first guess was writeback from flushes, but the pause remained on
tmpfs. The second was the shutdown's own leadership transfer, but that takes 1 to 4 ms. The cause was leader balancing: the node fenced
the control epoch with a descriptor entry and then transferred at once. The Raft library ignores the order to campaign while such an
entry is unapplied, and the leader refuses proposals until the transfer times out. A transfer now commits nothing, and a follower
repeats an ignored order.

| Longest wait of a write probe around a SIGTERM, 3,000 calls/s, busy machine | Runs |
|---|---|
| Before | 692, 606, 661 ms; with the data set of the next row 10, 575, 12 ms |
| After | 8, 14, 23 ms |

## Idle cost

`go test ./test/recovery -run xxx -bench IdleRegion -benchtime 1x`, 128 cells, single runs, in percent of a core:

| Nodes | Median data node | Control follower | Control leader | `status` |
|---|---|---|---|---|
| 48 | 2.8 | 1.9 | 5.7 | 8 ms |
| 400 | 0.9 | 7.6 | 14.0 | 25 ms |
| 1,000 | 0.9 | 14.0 | 21.8 | 47 ms |

Every node called one control node per second as a witness. The region now makes at most 200 such calls per second. With that
limit, one run of 400 nodes on a busy machine measured 4.5% for a control follower and 10.3% for the leader.

## Rebuild

`BenchmarkWipedNode` rebuilds 8 replicas with 4 million objects in 25 s. That matches the default snapshot rate of 32 MiB/s at about
200 uncompressed bytes per object. The default is low so that a rebuild fits beside the logs on a disk capped at 50 MiB/s.

## Full disk

Refusing writes while any voter is within its reserve protects that voter. It first also applied to a voter that had run out of space
entirely and stopped, which turned one failed node into a write outage of all its cells. Only running voters count now.

## Who leads after a power loss

On `small`, one node refused calls for six of its eight cells after a power loss, and calls failed for 12 s. A voter that last voted for
another now waits 1.5 s before its first campaign, so the previous, balanced leaders return. In the next run every node led two or three
cells, all within 2.9 s of the restart, and only calls that began during the outage failed. That run also admitted the election's backlog
([admission.md](admission.md)). The price is 1.5 s when the previous leader stays down or has the shortest log.
