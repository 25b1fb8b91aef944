# Idle connections filled the gateway

**Found by** an independent tester of clients.

**How it showed.** 10,000 connections each made one GET and stayed open. 320 s later every new connection still got 503.

**Cause.** Keep-alive had no bound, and versitygw sets no timeout.

**Fix.** A response closes its connection while more than a quarter of the limit is open, so at most 2,500 are idle
between requests. A listener wrapper closes a connection on which a read or write makes no progress for 5 minutes.

**Cost.** Beyond 2,500 open connections, each request needs a new one. Connections that never send a request still count
until the timeout.

**Tests.** `TestIdleConnectionsDoNotFillTheGateway` and `TestConnectionTimesOutOnlyWithoutProgress`.

**Options.** A timeout alone leaves the gateway full until it ends. A bound alone lets 2,500 leaked connections disable
keep-alive for good.
