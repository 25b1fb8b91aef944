# Concurrent changes of the retention settings hung a simulation

- **Found by** the developers, in the fourth repetition of `TestRecoveryDetectsARollbackAfterALaterMarkWithoutARelease` with `-race`.
- **Cause.** Two calls of `SetRetention` overlapped. One held a mutex while its proposal waited for the simulated network, and the other
  waited for that mutex, which keeps the simulated clock from advancing. Real processes are not affected.
- **Fix.** A channel replaces the mutex. There is no cost.
- **Test.** That test, which shows the hang only when the calls overlap.
