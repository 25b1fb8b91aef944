# A request beyond the budget closed a shared stream

An independent tester of clients filled a leader's budget and sent `DeleteObjects` of 1 MB through a router. The batches
ended with unknown outcomes, and another account's PUTs failed.

**Cause.** The reader closed the stream if it could not reserve a larger buffer. The client resent the call on each new stream.

**Fix.** The node decodes the call's ID and cell from the part that it has, answers `OVERLOADED`, and discards the
remainder. Waiting for memory instead would have blocked the calls behind it. The fix has no cost and changes no format.

**Test.** `TestServer_RefusesOnlyTheCallThatExceedsTheBudget`.
