# A replaced authority did not shut out an open connection

**Case:** `leaked-key-survives-rotation`.

**Found by** an independent tester of the operator's procedures.

**Symptom.** After the replacement and a rolling restart, a connection to the router still deleted an object with the
leaked key.

**Cause.** A certificate was checked only in the handshake, and the procedure omitted routers.

**Fix.** Every stream, gRPC and HTTPS connection has a timer that compares the current authorities and the expiry, and
verifies the chain again after a change: each second for a client's certificate, and every 10 s for a server's. The case
reads a page that has moved, so a copy that never restarts the router was run; it fails on cc5e1e73.

**Options.** A check per call would cost the request path, and miss Raft's streams. A maximum age of connections would
cause handshakes all the time.

**Cost.** The last step of a rotation, and the expiry of a renewed certificate, close the older connections, which are
dialed again. An idle node rereads its certificate files each second.

**Under load.** In one run of the three steps beside `verify record` at 1,000 calls/s, the nodes closed 52 connections.
None of 36,582 calls failed, the slowest took 22 ms, and one cell changed its leader.

**Test.** `TestConnectionEndsWithTheTrustInItsCertificate`.
