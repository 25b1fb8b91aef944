# A generator above its capacity

## Problem

One `bench` generator at 350,000 calls/s on one bucket achieved about 1,000, where its closed loop achieved 60,000 to 77,000.

The cause was the generator. Its senders sent every scheduled call in order, and a call that the client refuses still has to be built and
submitted. Their lag grew to 25 s, with a timeout of 5 s, so every call had expired before it was sent. The errors blamed the client's limit
of incomplete calls, and the command reported a void run only if no call had failed. The client needed no change.

## Options

| Option | Result |
|---|---|
| Stop the schedule while the generator is behind | Not built: it omits the slow calls from the latencies |
| Drop a call once it has expired | Not built: the others would be sent with almost none of their timeout left |
| Drop calls from a lag of 20 ms, at which a run is void | Not built: a short pause of the generator would fail calls in tests that require none |
| **Drop the backlog at half of the timeout, and record it after the run** | Below |

A sender keeps two times per dropped backlog. Poisson arrivals have no memory, so it can continue from the present, and draw the missed
arrivals, with their operations and buckets, after the run. Dropping therefore costs nothing during the run, at any rate.

## Measurements

`cellindex dev --tls` and the generator shared 6 cores of a busy machine: `single-bucket.yaml`, 600,000 objects, 12 s, alternating runs.

| Load | Achieved calls/s | Generator's peak memory, GB |
|---|---|---|
| 350,000 calls/s, before | 1,006; 325; 19,300 | 4.2; 4.8; 4.9 |
| 350,000 calls/s, after | 86,700; 67,100; 74,200 | 1.1 each |
| 5 million calls/s, after | 59,800 | 1.1 |
| Closed loop with 1,024 calls, twice; with 8,192 | 64,600; 59,900; 77,500 | 0.3 to 0.4 |

Recording the 59 million dropped calls of the third row delayed the report by about 18 s.

Calls that complete after the end raise the rates of such short runs. One run of 90 s, with the `standard` workload on 8 cells and 4 cores,
without TLS, achieved 57,900 of 350,000 calls/s, against 46,200 in a closed loop of 1,024 calls. Its peak memory stayed at 3.1 GB from the 40th
second, because the client limits its incomplete calls per cell.
