# One process's idle connections stopped every cell

**Found by** an independent tester of clients.

**How it showed.** With 4,096 file descriptors per node, one process created 4,200 clients and closed none. No node
could create its next log segment, every replica was quarantined, and a connected client had no success for 50 s.

**Cause.** The listeners accepted until `EMFILE`.

**Fix.** Before each accept, `transport.ConnectionLimiter` counts the free descriptors of the process. Below a 16th of the
limit, it closes connections that have been idle for 10 s, and leaves new ones in the backlog until enough are free. The
node's two ports share one limiter. The same reproduction now has no failed call. The
[first fix](eviction-closes-active-connections.md) was replaced.

**Cost.** A `getrlimit` and usually one `poll` per accept, a clock read per read and write of a gRPC or HTTP connection, and
an interceptor per gRPC call. Streams have no cost per message. A gRPC or JSON call that crosses the close of an idle
connection needs a retry. While active connections hold all but the reserve, nobody else can connect. The check runs only
around an accept, so files that outgrow the reserve between two accepts can still reach `EMFILE`.

**Tests.** `TestIdleConnectionsLeaveDescriptorsFree` runs real processes with 512 descriptors.
`TestServer_EvictsOnlyIdleClientsNearTheDescriptorLimit` checks which connections remain.

**Options.** Refusing new connections without eviction would let idle ones lock out peers and operators for good. Eviction
alone does not stop a burst, whose connections are not idle yet. A limit per certificate or address fails where front ends
share one.
