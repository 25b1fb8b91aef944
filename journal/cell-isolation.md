# What a lost cell costs the others

**Problem.** On `wide`, the other cells' p99 rose in two of five losses of one cell ([real-machines.md](real-machines.md)). We blamed the hottest
cell's own noise, since cells share nothing, and never looked at what they do share: the clients.

`BenchmarkCellIsolation` runs 6 cells on 18 pinned 1-core nodes of one 32-core machine, and kills one cell four times. Each figure below is one run's mean of
*p99 during a loss / p99 before it* for the other cells, in windows of 8 s. Runs alternated within each series.

## Causes

| Cause | Evidence | Fix |
|---|---|---|
| Every waiting call of a moved bucket went to its former owner four times a second | 2,000 calls made 18,415 attempts at a healthy cell | One trial call per route and round: at most 30 attempts |
| Each client polled for maps at 20 times its usual rate, and opened a TLS connection every 2 s | 240 polls per minute | Rounds lengthen with the outage: at most 55 |
| Each tick visited all waiting calls under the session's mutex, for which `Start` waited | 4.4 s of CPU in two losses of 8 s | A table of due times |
| All replicas of all cells flushed in the same second, every 30 s, to reclaim retry results | p99 of that second: 16 to 22 ms instead of 4 | A random delay per replica |

The last is not an effect of the loss. It showed as a rise in the second loss of every run, and can make any window fail the criterion. The first needs a
move, which that step of `wide` did not include, and the third was small there, with about 300 waiting calls per client.

| Series | Version | 40 clients, 2,300 calls/s per cell | One client, 10,000 calls/s per cell |
|---|---|---|---|
| 1 | Before (0387f95) | 1.18, 1.16, 1.07 | 2.06, 2.24, 1.76 |
| 1 | The first three fixes | 1.00, 1.09, 1.15 | 1.14, 1.22, 1.28 |
| 2 | The same; the host was contended in the first run | 1.22, 1.05, 1.08 | 0.95, 1.10, 1.17 |
| 2 | Plus the fourth, all timers in the table, and no wait for the mutex of a lost cell | 1.04, 1.03, 1.02 | 1.07, 1.15, 1.22 |
| 3 | Before (0387f95) | 1.00, 1.13, 1.13 | 2.07, 1.63, 1.85 |
| 3 | With the fixes from the review (18e44fe); the host was heavily contended in the last run | 0.94, 0.99, 0.80 | 1.03, 1.14, 0.87 |

The two client changes of series 2 gained nothing measurable here. They stay, because they replace two scans of all calls in flight by the one mechanism.
The remaining rise with one client is not explained. Its heap holds about 50,000 waiting calls, and garbage collection costs it as much as the ticks.

## Options for the timers

| Option | Verdict |
|---|---|
| Scan less often when many calls wait | Not built. It delays timeouts, and still holds the mutex for milliseconds |
| A heap | Not built. Every successful call would pay a logarithmic removal under the mutex |
| A timing wheel | Not built. It needs memory for each of 8,192 sessions, and timeouts range up to a day |
| **An unordered array of due times** | Chosen. A tick reads 16 bytes per call, sequentially |
| Failing calls at once during a long outage | Rejected. The calls of its last 5 s would have succeeded |

## Found by review

- A bucket that had moved from A through B to C stayed unreachable once B was lost: A redirected to B, and B's alternative was A. The search now
  continues from the cell that the client chose, not from the one that it was redirected to. This bug was older than the changes above.
- A busy client probed before each tick could, and the tick then skipped the search for other owners.
- A trial failed at once if the alternative cell was lost and its queue full, although its own cell was only holding an election.
- The independent check paused the former owner of a bucket right after its move. Map polls waited 2 s for each paused node, so 1 of 100 clients
  failed calls to the healthy new owner, and 9 with the control cell paused too. A poll now asks up to four nodes, 250 ms apart.
