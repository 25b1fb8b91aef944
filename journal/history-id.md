# A deadline names its history

**Case:** `repeated-recovery-wrong-clock`. It replaces the [resume clock](bugs/resume-clock.md).

**Problem.** A second recovery from an early state, with a wrong wall clock, made span time go back. A write whose deadline had passed in the lost
incarnation then committed. The resume clock narrowed this to recoveries that no surviving node had run through, and its journal proves that no jump
can close the rest. That proof assumes that a deadline is only a number.

**Design.** `ResumeSpans` gives each span that comes from a recovery a random 64-bit ID. It is a field of the span's record, so moves carry it, and a later
split of a bucket can copy it to both halves. `GetBucket` returns it, a caller sends it with its own deadline, and `checkFirstAttempt` compares it after the
lookup of a retained result. The ID is not part of a request's fingerprint, so a retry with a new deadline still finds a result that has survived. Generated
deadlines were already bound to one leader's term by `AttemptDeadline`. The request path gains one comparison, and no bytes while the ID is 0.

| Option | Decision |
|---|---|
| A counter | Rejected: two restores of one backup would choose the same number |
| A random ID in new regions too, so that a front end that omits it fails in development | Rejected: every program that follows the manual of 6d4c551 would fail on a new region. With 0 it works until a recovery |
| Accept an omitted ID in every history | Rejected: the wrong answer would stay for those callers, and without the resume clock it would be more likely. The cost is an upgrade step: such a front end cannot write to a recovered span, and the error says why |
| Encode the history in the deadline's low bits | Rejected: callers add any number of nanoseconds |
| A random offset in the jump | Not built. An offset of up to R makes time go back, with correct clocks, whenever two recoveries are less than R apart. A small R changes nothing: IDs are microseconds of span time, so a lost write and a new one collide only by chance already |

**`ResolveLocation`.** The deadline of a lost history can be years ahead of the present one, so its label would stay `PENDING`. A write of another history cannot commit
after the start of this one, so that start replaces a later deadline. This does not apply to the ID 0: a caller that sent the ID with the write and omitted it here
would otherwise get `UNREFERENCED` while the write can commit. The start was [later replaced](release-limit.md#wrong-guesses) by the time of the first request.

**During an upgrade.** A leader of 6d4c551 drops the field when it encodes a record again. A cell therefore sets an ID only with protocol version 5, and refuses to
receive a span that has one before then. Every recovered cell starts at version 5. A cell of version 4 that takes a span back from a recovered one makes the jump
and keeps 0, which still differs from every ID that the recovered cell has used.

**What stays.** The stateless jump still keeps IDs ascending with correct clocks, and their classes separate 16 incarnations without any clock.

**Deleted:** the package `resumeclock`, its file, gossip field and RPC, and two rounds of calls to every node in each recovery.

**Tests.** `TestExpiredWriteDoesNotCommitAfterSpanTimeHasGoneBack` is the former expected failure. `TestSecondRecoveryFromAnEarlyStateNeedsNoCorrectClock` asserted
that time does not go back. It now repeats the expired write while the time passes its deadline again.
