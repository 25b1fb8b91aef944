# On a saturated client link, no write succeeded

**Found by** an independent tester of clients.

**How it showed.** A Go client offered 4,000 PUTs/s of 1 KB for 30 s over 20 Mbit/s, which carries about 2,100. None
succeeded from 15 to 30 s, and another account's 5 PUTs/s failed until 35 s after the load.

**Cause.** A stream queues up to 32 MiB. An expired call freed its slot in the window, but its bytes were still sent, so
every later call expired behind them.

**Status.** Open. The attempt below was undone.

**Attempt.** A session is congested once a reply takes 1.2 s, or an attempt ends without one, while its stream has over
128 KiB queued. It then keeps calls in its own queue while the stream has that much. That queue is fair to accounts, and
refuses the excess with `OVERLOADED`. The same load now completes 31,770 PUTs from 15 to 30 s, and no call of the other
account fails.

**Cost.** Two comparisons per call without congestion. Calls that entered the stream before the congestion was detected
can still expire: 1,359 of 120,000 ended with `OUTCOME_UNKNOWN`. In four alternating runs on 32 cores, the median of
`BenchmarkSaturation` was 301,200 calls/s before and 299,600 after. The GET p99 of `BenchmarkUnbatchedCalls` was 3.9 to
6.1 ms before and 3.6 to 4.3 ms after.

**Why it was undone.** A second independent tester of clients measured two regressions, and one gap:

- A paused leader's full stream counted as a congestion, which also held the reads that followers would have answered.
  On loopback, with 60 writes/s of 500 KB, 505 and 723 GETs of another account failed in six pauses. None failed before.
- At 2 Mbit/s, about half of the GETs failed with `OVERLOADED` in two of three runs.
- Writes still collapsed at 2 Mbit/s. The stream's 128 KiB and the kernel's send buffer took longer than the quarter of
  its timeout with which a call was still sent.

After the undo, no GET failed in the pauses in three of four runs, and 193 failed in the fourth, on an overloaded machine.
At 2 Mbit/s, most GETs failed in 5 of 10 runs on that machine, and in 3 of 9 with the code from before the attempt.

A pause of a leader is an ordinary fault, while the bug needs a load beyond the link's capacity. A further attempt must let
object reads bypass the queue, and derive the time that a call needs from the route's latency.

**Test.** `TestKnownIssueCallsExpireOnASaturatedLink` is the expected failure.

**Options.**

- The first version kept the state in the route, and ended it as soon as the queues were short. Each change of route then
  moved the session's whole queue into a stream. It completed 23,098 PUTs, and the other account still failed.
- A bound on the stream's queue at all times was not built. It would delay bursts on a healthy link, and could keep the
  latency below the 600 ms at which a client leaves a slow link to its leader.
