# One state per connection

> **Superseded in part:** the reader per connection, by [client-reader](client-reader.md).

**Problem.** Nine files judged a connection, each from its silence, a ping's age or its reader's idle time, with thresholds
of their own. A proxy had four maps under three locks, and a follower three ways to report its leader.

**Decision.** Each side has one record and one function.

| Side | States, in order | Where |
|---|---|---|
| A client, for a replica, a forwarder or a proxy | healthy; late (reads avoid it); silent (it gets nothing that another could take); unreachable (the route goes through a follower); failed | `Client.checkHealth` |
| A proxy or forwarding follower, for an address | no fault; backlogged; silent; unreachable | `replicaLink`, and one `ReportLeaderFault` |

Three thresholds of the client, 200 ms twice and 250 ms, became the one that already grew with the mean latency. A follower
now reports only the worst fault; before, it reported a silent leader as backlogged too.

| Not done | Reason |
|---|---|
| One state in the transport for both sides | They need different evidence. A client repeats a call after 10 ms of a proxy's silence, while a proxy must tolerate a replica that only lacks CPU, and asks the kernel |
| One way to forward | `forward` lets the follower resolve its leader and report on it, which works for an address that is in no map. `forward_address` does neither. Clients of 6d4c551 send both, so the nodes would have kept both |
| Fewer durations | Most of the rest pace retries, polls and redials, and say nothing about health |
| A full link as a state | It belongs to a session's [send window](bugs/saturated-link-collapse.md), and to the probe that compares two routes |

## The client's timer

One goroutine woke every 10 ms while any call was in flight: twice for each call of a sparse client. Each session now has a
runtime timer, which stops with its last call.

**Wrong at first:** the table of calls kept the due time of a call that had ended, so the next call armed the timer in the past,
and each call still started a goroutine. A profile showed that as a tenth of the generator's CPU.

Client CPU per call in µs, generator included: 384 clients, 6,000 calls/s on loopback, ten cores of a busy machine.

| 404d087 | With term checks and the first timer | The same without term checks | With term checks and the corrected timer |
|---|---|---|---|
| 221, 225, 224 | 245, 228 | 204, 175 | 191, and 213 under the profiler |

What remains is mostly not the library's code: 42% is Go's scheduler, which wakes a thread for each packet of an idle process,
and 24% the sockets' system calls. The node's own poller avoids those wake-ups, but it changes `GOMAXPROCS` and blocks in a raw
system call, which a library must not do to its program.
