# Driving the Raft library

**Problem.** The usual driver has a Raft goroutine behind channels and waits one to two random election timeouts after a failure. The
targets were a write outage of 0.5 s after a leader's death and 1 s after its silence, and 5% of a core for an idle node with 25 replicas.

| Three nodes of 2 cores on loopback, quiet machine, bb68a43 | Three runs |
|---|---|
| Slowest PUT at 5,000 calls/s when the leader gets SIGKILL | 29, 35, 37 ms |
| The same with SIGSTOP | 721, 782, 791 ms |
| From starting three killed, nearly empty nodes until 25 cells have a leader | 305, 310, 366 ms |
| Idle node with 25 replicas | 1.8 to 2.3% of a core |

No call failed. On a machine with four runnable threads per core, the first two were 84–115 ms and 901–1,130 ms.

## No Raft goroutine

The goroutine that has an event runs the library under a mutex. That goroutine often reads a connection that other cells share, so
nothing under the mutex may touch the disk. The library's storage interface is synchronous; the trick is that it accepts an empty
result as a size limit. Entries for a lagging follower are read in the background and offered again.

One eviction rule of that cache was wrong, and one of 200 random fault schedules showed it: the library rereads committed entries before
it campaigns, until it is told that they are applied.

## Elections

Only leaders tick the library. Followers keep their own timer, drop a leader whose connection closes, and campaign in a fixed
order 30 ms apart. Pre-votes make a wrong guess harmless. Ticks are counted, so a paused process does not blame its peers.

Sending all of a process's heartbeats at the same instant, and checking for log truncation every 10 s instead of every second, took an
idle node from 4.4–5.9% to 3.7–4.9% of a core on the loaded machine. I did not measure the two changes separately.

A leadership transfer directly after a descriptor change stalled writes for 0.7 s. The library silently ignores the order to campaign
while such an entry is unapplied. The follower now repeats the order after applying. The simulated tests missed it because applying
took no simulated time.

## The leader's own disk

The library applies only entries that the local log has synced. The leader now applies its proposals as soon as any majority has. On
the simulated clock, a write to a leader with a stalled disk completes in one round trip instead of failing over, and the transfer
follows 0.6 s after the stall. I did not measure the effect on the p99 of healthy disks.

## Membership

A replaced voter is demoted to a learner before it is removed. Replicas act on a configuration only when they know that it is committed,
and a commit index is synced only with the next entry. Removing the voter in the entry that leaves the joint configuration would let it
delete its data while a power loss could still return the others to a configuration that needs it.

The demotion has a liveness trap, which 1,000 random schedules did not hit and a directed test does. If the leader dies after telling only
the demoted member of that commit, the others still need its vote, it refuses because its log is longer, and it cannot campaign. A refused
pre-vote now carries the sender's applied entry, from which the others learn the commit.

A permit commits a probe entry and counts the voters that sync it. Heartbeats would count a voter that failed 100 ms ago, or whose disk hangs.

## Do the tests catch bugs?

Skipping the log's sync fails seven tests. Letting a read join a round that was already sent fails three. The random fault test is
among them both times.

Since the log uses asynchronous I/O ([raft-log.md](raft-log.md)), the slowest call after a leader is killed takes 0.15 s (three kills, busy machine).
