# One process's idle connections stopped every cell

**Found by** an independent tester of clients.

**How it showed.** With 4,096 file descriptors per node, one process created 4,200 clients and closed none. No node
could create its next log segment, every replica was quarantined, and a connected client had no success for 50 s.

**Cause.** The listeners accepted until `EMFILE`. The cache of table files also ignored the descriptor limit.

**Fix.** `transport.LimitConnections` bounds the node's main port, its HTTP port and the router. At the limit it closes
the sixteenth of the connections that was least recently used. It never closes an authorized stream between nodes, and
closes a connection with a gRPC call in progress last. The limit is read at each accept, so `prlimit` takes effect at
once. A node's limit also follows its heap. The cache of table files takes at most a quarter of the descriptors.
The same reproduction now has no failed call.

**Cost.** A clock read per read and write of a gRPC or HTTP connection, and an interceptor per gRPC call. Streams have
no cost per message. At the limit, an idle client connects again for its next call, and a gRPC or JSON call that crosses
the close fails and needs a retry. Neither cost was measured.

**Tests.** `TestIdleConnectionsLeaveDescriptorsFree` runs real processes with 512 descriptors.
`TestServer_EvictsOnlyIdleClientsAtItsConnectionLimit` checks which connections remain.

**Options.** Refusing new connections, as the tester proposed, protects storage. But peers, operators and clients share
the port, and without TLS they look alike until their first call. The idle connections would lock all of them out. A
limit per certificate or address fails likewise where front ends share one.
