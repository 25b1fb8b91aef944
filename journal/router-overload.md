# A router under overload, and its CPU per call

## The collapse

**Problem.** At three times its saturation rate, a router served 3% of the calls, and none in the 13 s after the overload.
The [first run](background-budget.md) shared the router's core with its generator, but a core of its own changed nothing.

**Cause.** Only memory limited the calls, and 160,000 small ones fit. The router gave most of its CPU to the calls that it had read, so the others
waited in its sockets and in the callers' gRPC transports. gRPC sends a timeout as a duration, and a cancellation behind everything that was
queued before it. Each call therefore looked new, and was executed long after its caller had given up. That backlog drains only by the spare capacity.

**Decision.** The backlog must be where its age is known, so reading has priority over executing. Go has no priorities. Calls therefore start in rounds of
64 per core, and `runtime.Gosched` between two rounds gives every reader a turn. While the oldest waiting call is older than 1 s, or than
100 ms in a lasting overload, new ones are refused by their headers. A node's gRPC service has the same queue.

| Option | Why not |
|---|---|
| `MAX_CONCURRENT_STREAMS` | Moves the backlog into the caller, whose FIFO then sends each call just before it expires |
| A limit of calls in progress | A low one refuses bursts and lets a lost cell fill it. A high one is not reached, because one reader gets only 10 ms at a time |
| The number of runnable goroutines | Misses the backlog of a single connection for the same reason |
| Refuse while a socket has not been empty for a while | A closed loop of a few thousand calls never empties it |

None of those was built. `make bench-near-capacity ARGS='-router -events overload'` with a router of one core, 4 nodes of one core and the generator on five,
on a busy VM, one run each:

| | a925eb3 | With the queue |
|---|---|---|
| Saturation with 8,192 calls in flight: calls/s; p99 | 10,800; 2.5 s | 12,100; 0.85 s |
| Overload of 12 and 10 s: successful calls/s | 740 | 4,990 |
| The last failure after it | None succeeded in 13 s | In the first second |
| Overload of 30 s, with 500,000 objects and a peak of 10,600: successful calls/s | | **2,660** |
| The last failure after that | | Within 2 s |

**The target of 90% is missed where the router's CPU is the limit.** If a refusal costs r calls, a threefold overload leaves (1 − 3r) / (1 − r) of the
peak, so 90% needs r below 0.05. In gRPC's server, r is 0.23 to 0.27 by these runs. In the profile of the overload, parsing frames and headers took 43%, the garbage
collector 20% and timers 9%. gRPC 1.85 does not cancel the context of a call that it refuses by its headers, so its timer stays until the deadline.
A JSON call has a connection to itself, so its backlog is in the caller's pool, and a refusal saves little.

## CPU per call

`make bench-cpu-per-call ARGS='-router grpc'` measures it. A router of 2 cores, 16 callers with TLS, 6,000 calls/s, on an idle 32-core VM, three alternating runs:

| | 6d4c551 | This change | Ratio of the medians |
|---|---|---|---|
| gRPC: router CPU, µs | 212, 198, 196 | 198, 185, 184 | 0.94 |
| gRPC: GET p99, ms | 3.3, 4.6, 4.0 | 7.0, 5.0, 4.8 | **1.25** |
| JSON: router CPU, µs | 218, 202, 189 | 201, 186, 190 | 0.94 |
| JSON: GET p99, ms | 19.0, 8.9, 10.0 | 11.1, 5.8, 5.8 | 0.58 |
| Node CPU behind gRPC, µs | 257, 269, 252 | 221, 215, 202 | 0.84 |

That includes the term checks, which 6d4c551 lacks and which are about an eighth of the router. The changes were measured only together: on a busy VM they took JSON from 266 to
238 µs, and gRPC from 226 to 224.

- The callers' connections use the raw system calls of streams, which do not wake the runtime's monitor thread.
- Connect's handler was 12% of a JSON call, and the router already bypassed all of it but the reply. The methods now come from gRPC's service
  description, which deletes a generated file and a codec. Connect still encodes errors.
- The [transcoder](interface-gaps.md) came later, and is not in these figures.

**The target of 0.7 is missed.** At this rate a call shares no packet, and system calls are 30 to 36%: the caller's exchange, the leader's and the check's. Of the rest, gRPC's
server or `net/http` takes about 30%, in three goroutines per gRPC call. A server of our own on `http2.Framer` could call the client from the reader, and refuse for perhaps 2 µs.
It is the only design in sight for both targets. It was not built: it would be a second gRPC stack with its own flow control and memory limits,
exposed to every caller, for a path that the Go client avoids.

## A later profile

At 4,957 of 12,873 calls/s, system calls took only 6% of the overloaded router, so longer rounds would gain nothing. gRPC's reader took 44%, the garbage collector 16%,
and the timers of refused calls 11%. A filter of HTTP/2 frames before gRPC could avoid all three, but must own the connection's header compression. It was not built.

A closed loop of 8,192 callers without a backoff is worse than the open loop. Once their queue reaches 1 s, the limit falls to 100 ms, and each refusal returns at once as a new call.
In two of three runs the router then served 2,570 and 1,378 calls/s; in the third it served 10,248 without a refusal.

## A failed attempt: canceling the context of a refused call

gRPC derives each call's context from one that a `stats.Handler` can supply for the connection. If that has an `AfterFunc` method, package `context` hands it
the child's cancellation, which the header check can then call. That frees the timer and the memory of a refusal at once. A prototype with gRPC's health
service on one core, 512 callers without TLS, three alternating runs:

| Server CPU per call, µs | Plain | With the cancellation |
|---|---|---|
| Refused | 12.7, 13.5, 12.6 | 8.6, 8.6, 8.9 |
| Accepted | 29.7, 24.6, 22.2 | 35.5, 30.6, 27.7 |

Any `stats.Handler` makes gRPC build events for every call, so each accepted one pays 6 µs, which is 7% of a saturated router's 83. By calculation, r would fall
from 0.25 to 0.19, and a threefold overload would leave 53% of a lower peak instead of 33%. It was not added to the router.
