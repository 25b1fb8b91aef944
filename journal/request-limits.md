# Limits on requests before decoding

## Problem

Limits were checked after decoding. An empty entry of `DeleteObjects` has 2 or 3 bytes on the wire and over 100 in memory,
so a gzipped body of 16 KB took 700 MiB of a router, twelve uncompressed ones took 8 GiB, and 60 MiB took 2.5 GiB of a node.

## Options

| Option | Weakness |
|---|---|
| Lower gRPC's message limit | It is one limit per server, and nodes send each other large messages on the same port |
| Count entries in the codec | The message is already buffered, the codec has no context to hold a reservation, and its error becomes `Internal` |
| An interceptor | It runs after decoding |
| Meter HTTP/2 frames on the connection | It cannot see the method, and can refuse only by closing the connection |
| **Replace each handler's receive function** | It calls two methods of gRPC's transport stream that are not stable API |

Only the last was built. One counter walks any message by its descriptor, so a new repeated field is limited without
further code. The router reads HTTP bodies itself, because Connect decompresses without a hook and drops the detail of a
codec's error. For JSON it counts `{`, `[` and `,` outside strings while the body arrives.

The counter and the decoder must agree on what a message contains. The generated decoder ignores the wire type inside a
map entry and bounds a string by the whole message, so each of 16,384 entries could copy the remaining 4 MiB. The counter
rejects such an entry.

## Measurements

Peak resident memory of one process in a region of three nodes, in this order. Single runs on a busy 32-core machine.

| Requests at once | Target | Peak | Time until all are refused |
|---|---|---|---|
| None | Router | 42 MiB | |
| 1 gzipped, 5.5 million entries | Router | 42 MiB | 3 ms |
| 12 of the same, uncompressed | Router | 47 MiB | 60 ms |
| 500 gzipped | Router | 129 MiB | 154 ms |
| None | Node | 56 MiB | |
| 12 of 60 MiB | Node | 61 MiB | 317 ms |
| 200 of 4 MiB, the largest size that is read | Node | 474 MiB | 726 ms |

The last row exceeds the budget of 256 MiB. The budget counts neither uncollected garbage nor what gRPC buffers inside a
stream's flow-control window before the handler reads it.

## Memory outside the budget

200 concurrent callers sent five requests of 4 MiB each. The budget refused over 90% of those by gRPC, and the memory still grew. gRPC buffers a stream's
whole window, then 4 MiB, before its handler runs. A router's garbage collector had no limit below the machine's memory. A node had 256 MiB for requests
whatever its heap. Peak resident MiB with 4 processors, one run each; the nodes have a budget of 512 MiB and empty caches:

| | Before | Budget fitted to the heap; router aims at 512 MiB | … and a window of 512 KiB |
|---|---|---|---|
| Node, gRPC, one connection | 397 | 202 | 185 |
| Node, gRPC, 200 connections | 588 | 387 | 187 |
| Node, 200 Go clients | 639 | 272 | 262 |
| Router, gRPC, one connection | 1,034 | 512 | 419 |
| Router, gRPC, 200 connections | 2,060 | 698 | 425 |
| Router, JSON | 1,351 | 432 | 453 |

A window of 64 KiB was not tried: it would limit an import to one message per round trip.
