# Quorum reads and hedging

**Problem.** Every read needed the leader. One slow machine set the p99, and an election stopped all reads: 603 ms with
a paused leader on loopback.

**Decision.** Any replica asks a majority where its log ends, as in "Linearizable Quorum Reads in Paxos" (HotStorage
2019). The latest end is the read's barrier. The replica answers at once unless an entry between its store and the
barrier writes a key or range that the read touched. Ownership and bucket rows are ordinary keys of that read set, so
moves need no rule of their own. A membership entry affects every read. The slowest GET with a paused leader took 16 ms.

| Detail | Reason |
|---|---|
| A serving leader answers with its commit index | Its log end would make reads wait for entries that nobody can have seen |
| A restarted follower answers nothing until a leader has verified its log | A restored or wiped disk may lack entries that it had acknowledged |
| A read fails over to the leader when the membership changes | New voters can commit entries that no majority of the old ones has |
| One round in flight per follower | Further rounds added packets on the machines that lacked CPU |

Deleted with it: the read index, the client's reply-driven read balancer, the one-round rule under congestion, and
deferred appends. A follower that lacks recent entries cannot answer, so deferring its appends defeats the protocol; the
model's 10% gain from deferral is given up.

**Known limit.** A virtual machine that is reverted with its memory can report a stale log end until the next
heartbeat, at most 200 ms later. Reverted disks are detected.

## Verifying a restarted log

The first rule counted a log after any heartbeat that did not contradict it. A heartbeat names only a committed entry
that the leader knows the follower to have. So a disk that was reverted while its acknowledgement was in flight passed,
the leader committed on that acknowledgement, and the two followers confirmed a read without the write.
`TestLogThatLacksAnAcknowledgedEntryConfirmsNoRead` returned that stale read.

| Option | Verdict |
|---|---|
| Wait for a second heartbeat | An acknowledgement can take longer than any number of them |
| The heartbeat carries the leader's last index | A delayed heartbeat can predate the entry |
| The leader's barrier, in the answer to a round | It omits the uncommitted entry, which is the one at risk |
| **The leader's last index, in the answer to a round** | The random round number proves that the answer follows the start. Four messages per start |

## Hedging

`skewed` machines with flat popularity at 15,000 calls/s, before the event loop. Each value is one run.

| Variant | GET p99, ms |
|---|---|
| 4b33124 | 96, 78, 71, 41 |
| Quorum reads without hedging | 88, 59 |
| Hedge at twice the mean, budget of a tenth | 58 |
| **Three times the mean, budget of a twentieth** | 43, 58 |
| The same without avoiding a silent leader | 46, 42 |

The model predicted a larger gain. On these machines a hedge costs packets on cores that are already short. Quorum reads
and hedging alone raised the CPU per call on 1-core nodes from 678 to 695 µs, and left 4-core nodes at 194.

## Wrong guesses

- Hedging without a budget whenever the first replica was silent multiplied the load of a saturated cell. Now only a
  read that a follower has held for a third of its timeout needs no budget.
- Spreading reads only on the leader's report lost a quarter of the saturated rate against etcd, because a saturated
  leader's delay stays below the threshold. A client with over 64 calls in flight now also spreads.
- Choosing the best replica made all clients overload each in turn. The choice is random, weighted by expected wait.
