# Ending a connection's backoff raced with its start

**Found** by the race detector in `TestBucketRestoresAreExactUnderRandomFaults`, in the first full run after the
[search for a region](../region-choice.md) and the [check of versions](../upgrade-floor.md) began to use a node's shared connections.

gRPC 1.85's `ResetConnectBackoff` iterates over the map of subchannels after it has released its lock. A concurrent first
call adds to that map, and Go then ends the process. The client's map poller had made the same call before, but on
connections that nothing else used.

| Option | Decision |
|---|---|
| No reset | A client redials only every few seconds, so it would find a returning node that much later |
| Reset only a connection that has failed | The first fix. The idle timeout could still replace the map between the test of the state and the reset |
| Make a canceled call first, which delays the idle timeout | It only narrows the race to a process that is paused for a minute |
| **Kept:** replace a failed connection, in the map poller's own pool | Nothing calls `ResetConnectBackoff`. A shared pool, whose callers hold connections, redials within 0.5 s by itself |

**Cost.** A poll of an address that has failed waits for its dial, where it used to fail at once and leave the result to the next poll. A command or a joining node can
find a returning endpoint up to 0.5 s later.

**Test.** `TestRedialDoesNotRaceWithTheIdleTimeout` has an idle timeout of 200 µs. The race detector failed the first fix in 5 of 5 runs.
