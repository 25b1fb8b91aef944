# Retries for a lost cell filled the gateway

**Found by** an independent tester of clients.

**How it showed.** 1,400 sessions per second read from a lost cell and retried with backoff. 1,201 requests for a healthy
cell were refused at the connection limit, and 34 of about 1,120 sessions failed.

**Cause.** `MaxCalls` bounds the waiting calls to half of the connections. A refused client kept its connection during
its backoff, and such connections took the other half.

**Fix.** The bound on [idle connections](gateway-idle-connections.md) covers them. All 1,120 requests now succeed.

**Cost.** While a lost cell holds over 2,500 connections, no request gets keep-alive.

**Test.** `TestIdleConnectionsDoNotFillTheGateway`.

**Options.** Closing after each 503 covers only this case, and makes a client at a rate limit reconnect for every request.
