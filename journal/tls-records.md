# A record layer beside crypto/tls

**Problem.** `crypto/tls` took 4.4% of a node's profile for records of about 200 bytes, and the adapters under it some more.
The cipher is a third of that. The rest is locks, buffers and interface calls, each with a cold cache line.

**Decision.** Streams keep `tls.Conn`. **The replacement halved its share of the profile, and saved no measurable CPU time.**

## What was built

Commit 8602cfd8, 430 lines. `crypto/tls` performed the handshake, and reported the traffic secrets through `KeyLogWriter`. A
sealer appended standard TLS 1.3 records to the send buffer, and an opener decrypted in place. It handled padding, alerts,
session tickets and key updates, and its tests exchanged data with `crypto/tls` in both roles.

| Trap | Handling |
|---|---|
| A server's session tickets use the first nonces of the traffic key | Tickets were turned off, also in the result of `GetConfigForClient` |
| `tls.Conn` reads beyond the last handshake record | An adapter passed it one record at a time |
| ChaCha20 is not exported by the standard library | The client linked `golang.org/x/crypto` |

## Results

Samples of `perf record -e cpu-clock` on a busy machine, 3 nodes of 2 cores at 6,000 calls/s, one run each:

| | `tls.Conn` | Own records |
|---|---|---|
| Nodes: TLS | 1,949 of 43,907 | 924 |
| Nodes: transport, which also moved to `recvfrom` and `sendto` | 2,796 | 1,926 |
| Generators: TLS | 1,227 of 31,650 | 586 |

That predicts 3%. `benchmarks/cpu-per-call -duration 8s -objects 1000000` on an idle 32-core VM, alternately, at 6ea10016:

| | `tls.Conn` | Own records |
|---|---|---|
| Node CPU per call, µs | 183.4, 182.9, 188.1 | 173.6, 184.6, 186.4 |
| Client CPU per call, µs | 196.3, 190.2, 194.3 | 170.3, 186.1, 194.5 |
| GET p99, ms | 4.6, 4.2, 5.2 | 4.4, 4.7, 4.9 |

The medians are equal and the means differ by 2%, which three runs cannot tell from 0. The bar for cryptographic framing
outside a library was 4%. `recvfrom` and `sendto` stay.
