# Ending a connection's backoff raced with its start

**Found** by the race detector in `TestBucketRestoresAreExactUnderRandomFaults`, in the first full run after the
[search for a region](../region-choice.md) and the [check of versions](../upgrade-floor.md) began to use a node's shared connections.

gRPC 1.85's `ResetConnectBackoff` iterates over the map of subchannels after it has released its lock. A concurrent first
call adds to that map, and Go then ends the process. The client's map poller had made the same call before, but on
connections that nothing else used.

| Option | Decision |
|---|---|
| Replace a failed connection in the pool | Other callers hold it, and their calls would fail |
| No reset | A client redials only every few seconds, so it would find a returning node that much later |
| Reset only a connection that has failed | Kept, in `Pool.GetAndRedial`. Its one subchannel exists, and stays until the connection is idle |

The idle timeout can still replace the map between the test of the state and the reset, which are adjacent statements.
Only a fix in gRPC removes that.
