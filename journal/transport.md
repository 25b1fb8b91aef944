# Transport for calls and Raft messages

> **Superseded in part:** the limit of one frame in flight, by [request-path](request-path.md);
> the rule for direct writes, by [event-loops](event-loops.md).

**Problem.** At the target load a node gets 6,250 calls/s from dozens of clients, so almost no call shares a frame. An unbatched
exchange cost more CPU than the lookup that it carried, and most of that was threads sleeping and waking.

**Decision.** Calls and Raft messages use length-prefixed records on TCP and TLS, on the same port as gRPC. The goroutine that reads
a socket also handles the messages and writes the replies. gRPC carries everything else.

## Wake-ups per exchange

A stub cell, 24 connections, 6,000 Poisson calls/s, plaintext loopback, 4 pinned cores per process, on a shared virtual machine
that was nearly idle. Three alternating runs. The client figure includes the generator's own sleeps.

| Variant | Server µs/call | Server context switches/call | Client µs/call | p50 µs |
|---|---|---|---|---|
| Batched gRPC stream | 150, 161, 191 | 2.6–2.8 | 191, 226, 241 | 315, 381, 433 |
| Framed TCP | 139, 128, 138 | 2.1–2.2 | 193, 168, 183 | 330, 279, 314 |
| + raw system calls | 107, 101, 104 | 1.35 | 193, 193, 203 | 316, 312, 334 |
| + the client writes on the calling goroutine | 87, 98, 115 | 1.2–1.3 | 140, 161, 163 | 189, 218, 243 |

- Wrong guess: that a server which answers on its reading goroutine wakes one thread per call. It woke two. Any regular system
  call in an idle Go process wakes the runtime's monitor thread. `RawSyscall` on the non-blocking socket does not, and saves 23%.
- Writing on the caller saves the client 21% and 100 µs. Done always, it would cap a goroutine that sends to many peers and
  prevent batching, so `Send` does it only on a stream that has been quiet for 250 µs, and for a third of the time at most.
  The table shows the unconditional form.
- A direct write must not block, and `crypto/tls` cannot resume a partial write. TLS therefore encrypts into a buffer. That also
  makes a frame one system call instead of one per 16 KiB record.

## Real machines

`small` layout, 37,500 calls/s, TLS, echo p50 2.3 ms. **Single runs of 15 s on noisy machines.** Their p99 was spoiled by the
backlog bug in [admission.md](admission.md). Commit 6be9713 has the alternatives.

| Client traffic | GET p50 ms | PUT p50 ms | Server µs/call |
|---|---|---|---|
| Framed TCP, no limit on frames | 7.3 | 11.2 | 238 |
| Batched gRPC stream | 7.6 | 13.6 | 242 |
| Framed TCP, one frame in flight | 6.4 | 9.8 | 216 |

The difference between gRPC and framed TCP is within the noise there; framed TCP was never worse and stays.

## Raft over gRPC streams

Commit 09aac78 sends each frame of Raft messages as one message of a bidirectional gRPC stream, if every node has
`EXPERIMENT_RAFT_TRANSPORT=grpc`. A gRPC send can block, so a writer goroutine makes it. The value `grpc-direct` sends on the replica's
goroutine instead. That is gRPC's best case and unusable, because a silent peer would stop the replica.

Idle 32-core machine, one cell on 3 × 2 cores, TLS, alternating runs of
`make bench-etcd ARGS='-skip-etcd -objects 100000 -rounds 1 -duration 5s -warmup 1s'`:

| Load | Framed TCP | `grpc` | `grpc-direct` |
|---|---|---|---|
| `standard` at 2,500 calls/s: µs of CPU per call | 431, 403, 398 | 464, 425, 442 | 452, 440, 409 |
| The same: p99, ms | 2.8, 2.7, 2.7 | 3.2, 2.6, 3.1 | 2.9, 3.0, 2.7 |
| PUT, saturated: thousand calls/s | 70, 72, 77 | 69, 82, 72 | 73, 75, 78 |
| `standard`, saturated, TCP first: thousand calls/s | 59, 80, 79 | 81, 86, 84 | 91, 84, 85 |
| The same, TCP last | 84, 82, 90 | 78, 75, 92 | 65, 74, 87 |

Wrong guess: that gRPC wins at saturation. Its lead in the fourth row followed the order of the runs, and went to TCP when that was
reversed. At 2,500 calls/s TCP ran first and still used 5 to 10% less CPU than `grpc`.

On real machines (`small` layout, 32 clients, 37,500 calls/s), three consecutive runs of 10 s each, gRPC first:

| Raft traffic | GET p99, ms | PUT p99, ms | CPU of the busiest node, % of a core |
|---|---|---|---|
| gRPC stream | 48, 23, 31 | 78, 46, 55 | 215, 161, 166 |
| Framed TCP | 30, 29, 28 | 51, 49, 52 | 150, 148, 155 |

Latency is equal, and gRPC costs about 8% more CPU where little batches. Framed TCP stays, and the gRPC side is removed.

## Frames in flight

A limit of one frame gave the best figures. As first built it put a ping in every frame, which costs an extra packet for a lone
write, whose reply comes later. The final form closes the window only on a busy stream, and never holds a frame of 32 KiB or more.
The ping matters: a window that only replies could open would let one hung cell block the connection for all others.

A node sent 6,300 frames/s to 3 clients for 3,800 received, so the same window on replies may pay. Commit c619880 has it behind
a switch. It was never measured and is removed.

Raft streams have no window, because each replica already limits its rounds in flight.

## Many connections

`go test -bench Connections -cpu 2 ./internal/callserver`, one run on a loaded machine, both ends in one process:

| TLS connections | Time per unbatched call | Memory per connection, both ends |
|---|---|---|
| 64 | 44 µs | 53 KiB |
| 8,192 | 47 µs | 52 KiB |

An idle stream has no timer and sends nothing. Buffers start at 4 KiB and grow with use.
