# An automatic split fails calls that its cell carries

**Case:** `split-near-saturation`. **Narrowed, and open at 80%.**

**Found by** the developers, with `near-capacity`; see [split-relief](../split-relief.md) and [split-backlog](../split-backlog.md).

**Symptom.** At 80% of the saturation rate, the split fails up to 300,000 calls, and the same load without it none.

The local runs are `near-capacity -nodes 4 -cells 4 -objects 10000 -saturation-rate 1000 -load 0.8 -events automatic-split`, with one core per node and the data in a tmpfs.
The other cores were busy with tests. `-profile-dir` saves consecutive profiles and prints each second's calls, and a patched build logged each sample of the budget.

## The profile

05b57e44 failed 290,931 calls at 54,000 calls/s. The table has the leader's core in %, for 3 s each.

| | Before | Count | Garbage transfer | Move |
|---|---|---|---|---|
| The calls, and the log entries of the split | 89 | 76 | 47 | 47 |
| The split's scans and evaluation | 0 | 8 | 10 | 14 |
| The journal of the move | 0 | 0 | 0 | 1 |
| Flushes and compactions | 0 | 0 | 6 | 9 |
| Go's garbage collection | 1 | 7 | 14 | 4 |
| Other | 4 | 2 | 14 | 14 |

**The journal, which had been blamed, takes 1 to 2%.** The whole split needs about 10 s of the core, and the load leaves a fifth of it. The failures are those 10 s, taken from the calls.

## The cause

The budget took 4 s of delay, or 2 s of refusals, for an overload, and then gave the split 80% of the node. That kept the refusals going until the split had ended.
But without any split, flushes delay that load by up to 0.5 s, and the queue refuses from about there. Refusals then last for as long as the backlog drains.
One run showed it directly. A stall left a backlog of 1 s, which caused 10 s of refusals and 258 failures. The p99 was back at 1 s when the split got 80%, and the next 23 s failed 185,000 calls.

| Change | Reason |
|---|---|
| **The split gets 80% only after 2% of the calls have failed for 3 s while it yielded, and only for 6 s.** Clients already report their results | Failures end with the deficit. Delays and refusals outlast it |
| Otherwise its share grows step by step, and falls to 0.5% in a backlog | A jump to 60% caused half of the backlog that a queue holds |
| A rewritten byte is charged eight times a copied one, instead of twice | At a charged 2%, the transfer also raised the garbage collection by about 5% of the core |
| New garbage [enters its final stream](split-never-catches-feed.md) | A slow split had more to transfer |
| [A backlog spreads evenly over the clients](backlog-fails-unlucky-clients.md) | Calls failed while the median waited 0.4 s |
| The lowest share doubles with each 15 s of refusals | Calls that failed now and then kept the split at 0.5%, with its journal running. The model then took 15 minutes |
| A new leader resumes the preparation, if the order reaches it within 3 s | Undoing it costs as much again, and a slow split meets more changes of leader |

## Local runs, one each

| Version | Saturation, and over how long | Failed calls | First handoff, s |
|---|---|---|---|
| 05b57e44 | 67,430; 20 s | 290,931 | 33 |
| 05b57e44 without a split | 56,809; 50 s | 0 | |
| 80% after 10 s of refusals | 64,476; 40 s | 185,567 | 57 |
| 80% after failures, 2% as the lowest share; builds ran beside it | 68,027; 40 s | 353,145 | Not kept |
| Also 0.5%, and the higher charge | 70,062; 40 s | 4,694 | None in 100 |
| Also the clients' rules, on a machine with a load average of 110 | 70,408; 60 s | 6,629 | None in 100 |

In the last two, every failure came while the split had under 2%. The closed loop's rate also falls as the store grows, so these loads were probably near the real capacity. They had no control run.

## An idle machine

32 cores, 6 nodes of one core, a real disk, and the saturation rate over 40 s. The commits alternated, and the three loads ran at once. The candidate lacked the last three changes.

| | 05b57e44: failed calls | First handoff, s | The candidate: failed calls | First handoff, s |
|---|---|---|---|---|
| Split at 65% | 0; 0; no result | 48; 49; none in 60 | 0; 0; 0 | **None in 100**; 53; 61 |
| Split at 80% | 164,610; 53,211; no result | 39; 40; none in 60 | 0; 0; 0 | **None in 100**; 92; 86 |
| No split at 80% | 0; 0; 0 | | 0; 0; 0 | |

The runs without a handoff kept no logs. In the candidate's, both regions had a call of about 3 s, so a stall of the shared disk may have moved their leaders and restarted the preparation. That is a guess.

## All operations, on the idle machine

Three regions ran at once on one disk, at 1dbc8ab8. The saturation rate is that of 25 s, or of 30 s for the automatic split. The rebuild, the restart and the drain had
4 nodes at 65%, and 7 at 80%, since three of four nodes cannot carry 80%. A run was cut off after 140 or 178 s, which "no result" marks.

| Failed calls | 65% | 80% |
|---|---|---|
| No operation | 0; 0; 0 | 0; 0; 0 |
| Move, manual split, merge, rebuild and rolling restart, each | 0; 0; 0 | 0; 0; 0 |
| Drain | 0; no result; no result | No result; 0; 0 |
| Automatic split | 0; 0; no result | **217,879**; no result; no result |
| Its first handoff, s | 27; 42; none in about 80 | 72; none in about 115, twice |

**So the automatic split still misses its requirement at 80%.** The cause of that run was not measured, and it had no control at its rate. Its failures ended at second 59, just after the first copy began.
It differed from the earlier runs in three ways: the other regions loaded the disk far more, the saturation rate covered 30 s instead of 40, and a backlog only halved the share with which the split resumed.
That last rule was meant to shorten the split, and showed no gain. It was removed again, so a backlog lowers the share as in the runs without a failure. 
**The final rules have one local run, and it failed 284,293 calls** at 60,000 calls/s, which was 80% of the rate over 40 s. Its first handoff came after 123 s. It had no profile and no control.
The guess is that the growing store lowers the capacity to that load within the two minutes of a yielding split, which then takes it for an overload. Next: a control of the same length,
and a first move that starts before the other boundaries, which take most of the time.

## A real overload

`-events split -hot-cell-rate 85000`, locally, one run each on shared cores. The generators lagged in both, most with the old rules.

| | Old rules | New rules |
|---|---|---|
| First and last handoff, s | 22; 58 | 45; 101 |
| Failed calls | 856,110 | 1,120,199 |

**Cost.** Near saturation the relief takes about twice as long, and calls take up to 0.7 s meanwhile. A real overload is recognized only once it fails calls.

**Tests.** Those of `ReliefWork` in `internal/base/scheduling`, `TestFailedFractionCountsEachReportedOverloadOnce` and `TestRepeatedSplitKeepsTheProgressOfItsTransfer`.
The model's tests replace one that listed the former share for each delay, and the expected failure at 95%.
