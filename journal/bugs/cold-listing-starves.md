# A listing of cold blocks waited behind new calls

**Found by** `BenchmarkCappedMemory`: with 14 times more data than memory, one call of 600,000 failed in a repair
([capacity-evidence](../capacity-evidence.md)). That entry suspected follower reads, which was a wrong guess.

**Evidence.** That single failure did not repeat, but the slow-call records of a repair showed its likely cause. Listings left admission after 0.1 ms and then ran
for up to 2.4 s, while log syncs took 2 ms. In an execution trace of 2 s, 8,820 disk reads spent 8 s in the system call, and 54 s
runnable after it.

**Cause.** A task that waits for the disk hands the loop to a new goroutine. Go runs that one next, and puts a goroutine that returns from a
system call in its global queue. So the node started all 32 batches that admission allows, and each read waited for all of them. A listing with a
delimiter reads hundreds of blocks, one after the other.

**Fix.** While several tasks are blocked, a new goroutine of the loop yields first. The backlog then stays in admission, where it is fair and expires.

| Closed loop on reserved cores of a busy VM, two alternating runs | Before | After |
|---|---|---|
| Calls/s | 11,920, 9,443 | 12,828, 14,887 |
| p99, ms | 381, 504 | 261, 236 |
| Longest logged execution of a call on one node, ms | 1,222, 1,308 | 348, 343 |

**A second cause.** The next repair still failed 24 writes of the busiest cell, which had queued for 3.6 s while two nodes did the work of three.
[Longer batches for a delayed cell](../rebuild-near-capacity.md) had no effect on disk reads, whose batches always had the least cost. They now grow too.
The one repair after that, at 7,111 calls/s, failed no call. The unchanged code also passed one, at 8,974, so these runs cannot show a lower rate of failures.

**Test.** `TestLoop_ResumesBlockedTasksBeforeItStartsNewOnes`.
