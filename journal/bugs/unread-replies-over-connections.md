# Unread replies on many connections exhausted a server

**Found by** an independent tester of clients and access, as a variant of
[a case that had been fixed for one connection](unread-replies.md).

**Symptom.** One unread listing on each of 620 connections took a node with a budget of 512 MiB past 1 GiB. 800 JSON
replies took a router past 1.5 GiB.

**Cause.** A connection without a backlog was always admitted, and JSON replies were not counted.

**Fix.** One table counts the replies of gRPC, JSON and the Go client, with limits for a connection, a certificate and
the server.

**Reruns** on real processes: 1,200 connections took a node to 273 MiB, and 800 JSON replies a router to 417 MiB.

**Rejected.** Limiting a certificate's replies to twice the free part, as for cells. Routers often share a certificate,
so two paused ones would have failed the listings of all others.

**Limit.** The number of connections and of streams is not limited, and each costs its buffers.

**Tests.** `TestUnreadGRPCRepliesAreBoundedOverAllConnections`, `TestUnreadJSONRepliesAreBoundedOverAllConnections`,
`TestServer_BoundsTheUnreadRepliesOfOneCertificate`.
