# On a saturated client link, no write succeeded

**Found by** an independent tester of clients.

**How it showed.** A Go client offered 4,000 PUTs/s of 1 KB for 30 s over 20 Mbit/s, which carries about 2,100. None
succeeded from 15 to 30 s, and another account's 5 PUTs/s failed until 35 s after the load.

**Cause.** A stream queues up to 32 MiB. An expired call freed its slot in the window, but its bytes were still sent, so
every later call expired behind them.

**Fix.** A session is congested once a reply takes 1.2 s, or an attempt ends without one, while its stream has over
128 KiB queued. It then keeps calls in its own queue while the stream has that much. That queue is fair to accounts, and
refuses the excess with `OVERLOADED`. The same load now completes 31,770 PUTs from 15 to 30 s, and no call of the other
account fails.

**Cost.** Two comparisons per call without congestion. Calls that entered the stream before the congestion was detected
can still expire: 1,359 of 120,000 ended with `OUTCOME_UNKNOWN`. In four alternating runs on 32 cores, the median of
`BenchmarkSaturation` was 301,200 calls/s before and 299,600 after. The GET p99 of `BenchmarkUnbatchedCalls` was 3.9 to
6.1 ms before and 3.6 to 4.3 ms after.

**Test.** `TestClient_KeepsItsThroughputOnASaturatedLink`.

**Options.**

- The first version kept the state in the route, and ended it as soon as the queues were short. Each change of route then
  moved the session's whole queue into a stream. It completed 23,098 PUTs, and the other account still failed.
- A bound on the stream's queue at all times was not built. It would delay bursts on a healthy link, and could keep the
  latency below the 600 ms at which a client leaves a slow link to its leader.
