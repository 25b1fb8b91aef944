# The gateway cut a slow download that made progress

**Found by** an independent tester of clients.

**How it showed.** A client read a 30 MiB object at 1 or 3 KB/s. The body ended after 3 to 4 MB.

**Cause.** The [timeout](gateway-idle-connections.md) of 5 minutes applied to each write. Linux wakes a blocked write only
once a third of the send buffer, of up to 4 MiB, is free.

**Fix.** A blocked write is repeated every 5 s, and fails only once the socket has accepted no byte for 5 minutes.

**Cost.** A system call per blocked connection every 5 s. The gateway sees progress only when the client's TCP window
opens, so a client that reads less than one window update in 5 minutes still counts as stalled.

**Test.** `TestWriteOutlastsTheTimeoutWhileItProgresses`.

**Options.** `TCP_NOTSENT_LOWAT` is not portable. Without a write timeout, clients that never read would fill the gateway.
