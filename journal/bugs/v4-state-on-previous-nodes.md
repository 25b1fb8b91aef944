# A state of protocol version 4 was recovered as version 3

**Found by** an independent tester of upgrades, on real processes.

**Symptom.** All voters were killed just after their cell had raised its version. In 3 of 15 runs, `cell recover` then made only the jump of version 3, and two nodes
of the previous release became voters of a state that needs version 4. No wrong answer was shown.

**Cause.** The command takes the version from the manifest, which follows the running replica. The recovery applies the source's log to its end.

**Fix.** The source raises the version of the new incarnation to that of its store and of the log entries that it applies. It does so before it decides on
[the jump](previous-command-no-jump.md).

The tester's script then passed 30 of 30 runs, and failed 4 of 21 without the fix.

**Cost.** A recovery before version 4 reads the unapplied log once more.

| Option | Decision |
|---|---|
| Have the command read the state's protocol record | Rejected: the previous release can run the command, and the control cell has no such record. The source is always upgraded here |

**Tests.** `TestRecoveryKeepsTheProtocolVersionOfItsSource` failed without the fix. `TestProtocolVersionIncludesTheLog` covers a version that only the log has.
