# An import over a slow link never finished

**Found by** an independent tester of clients (`import-slow-link`).

**Symptom.** At 2 Mbit/s, an import of 47 MB failed after 185 s with "cell-001 has been unavailable for 2m0s", and committed nothing. 2a452cb has it.

**Cause.** A batch of 32 MiB had a fixed timeout of 90 s, and the time of its transfer counted as an outage.

**Fix.** Each sent segment restarts the timeout, and the time until the last one is no outage. A node's flow-control window is 512 KiB, so a sent segment
shows progress. The reproduction ends after 143 s with exit code 0, and its control passes. Halving the batch after a timeout was rejected: each step
would waste 90 s, and the next batch is already encoded.

**Cost.** A slow import holds its slot on the node for the whole batch.

**Tests.** `TestImportOverASlowLinkCommitsAndSurvivesALostResponse` failed without the fix. `TestImportWithoutProgressEnds` checks that the timeout still
works, and passes with both.
