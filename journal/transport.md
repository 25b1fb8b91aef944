# Transport for calls and Raft messages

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

The difference between gRPC and framed TCP is within the noise there; framed TCP was never worse and stays. Raft over gRPC was
not run on real machines.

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
