# Many connections or one lost cell still exhausted a server's memory budgets

**Found by** an independent tester of clients and access. Each is a variant of a case that had been fixed for one connection.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One unread listing on each of 620 connections took a node with a budget of 512 MiB past 1 GiB. 800 JSON replies took a router past 1.5 GiB | A connection without a backlog was always admitted, and JSON replies were not counted | One table counts the replies of gRPC, JSON and the Go client, with limits for a connection, a certificate and the server | `TestUnreadGRPCRepliesAreBoundedOverAllConnections`, `TestUnreadJSONRepliesAreBoundedOverAllConnections`, `TestServer_BoundsTheUnreadRepliesOfOneCertificate` |
| A viewer that reopened 2,200 calls with only a message header failed every `status` and `garbage pause`. A limited front end failed 576 of 600 calls of another account | A step of 64 KiB was reserved before it arrived, and nothing limited a caller's incomplete requests | Bytes are reserved once they have arrived, and count against a share of their certificate | `TestGRPCMessageHeadersHoldNoMemory`, `TestOneCertificateCannotHoldABudget` |
| With one cell lost, a router refused 332 to 384 of 800 large deletions for a healthy cell | Each limit was a multiple of the free memory, of which the lost cell held two thirds | A cell that answers within 2 s takes the memory of stalled cells as free | `TestLostCellDoesNotLowerTheShareOfAnother` |

**Reruns** on real processes: 1,200 connections took a node to 273 MiB, and 800 JSON replies a router to 417 MiB. No command
and no call of the other account or cell failed.

**Rejected.** Limiting a certificate's replies to twice the free part, as for cells. Routers often share a certificate, so two paused
ones would have failed the listings of all others. A low limit for a stalled cell would have refused calls during a long failover.

**Cost.** gRPC holds 64 KiB more of each request uncounted. Two clock readings for each call through a router. Without TLS no caller
has a share, because each has every permission.

**Limit.** The number of connections and of streams is not limited, and each costs its buffers.
