# A survivor on the previous release committed a discarded write

**Found by** an independent tester of recoveries during an upgrade, on real processes.

**Symptom.** A leader of the previous release logged a PUT that reached no follower. The upgraded followers served past its deadline without it, and were destroyed.
`cell recover` from the former leader committed the PUT, although three reachable nodes had the start of the later term.

**Cause.** A node of the previous release cannot shorten its log for a recovery, so the command ignored the term starts for it.

**Fix.** The command refuses such a source, also an archived one, and names the remedy: upgrade that node, which then omits the entries.

| Option | Decision |
|---|---|
| Undo the entries by the effects of the recovery | Rejected: that node does not report their writes |
| Accept the source with a flag | Rejected: the remedy is one restart, and loses nothing |

**Cost.** Such a recovery waits for that restart. A source without discarded entries needs none.

**Tests.** `TestPlanRefusesASourceOfThePreviousReleaseWithDiscardedEntries`, `TestPlanRefusesAnArchiveOfThePreviousReleaseWithDiscardedEntries`.
The second failed without the check of an archive: the plan was accepted.
