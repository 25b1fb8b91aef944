# Open: a leader whose disk reads slowly fails reads beside healthy followers

**Case:** `slow-read-leader`.

An independent tester of overloads limited the leader's disk to 50 reads/s. In a rerun, 4,766 of 15,002 calls failed, and the
leader stayed.

**Cause.** The call delay has no term for reads, so nothing transfers the leadership. The leader gets at least one read in 33, and
finally refuses some. That throttles the account for the whole cell: it gets no hedges, and the reads at the leader fill its window.

**Not attempted.** Hedging a throttled read at the leader would leave the window full. A fix needs windows and refusals per
replica, or a delay of reads that an idle follower can be compared by.

**Test.** `TestClient_LeavesThrottledReadsWithASlowLeader` is the expected failure. It shows the missing hedge, and not the window.
