# The loss of a cell, on pinned cores

**Case:** J26.

**Found by** runs on real machines and on one shared machine, where other cells' p99 rose in most losses ([cell-isolation](../cell-isolation.md)).

**Method.** See [capacity-limits](capacity-limits.md#attempts-on-pinned-cores). Two cells had three nodes each. The healthy cell's nodes had a core each, and its client or router
two. The lost cell and the control cell shared two others. Each cell got 2,000 calls/s, a quarter of them PUTs. After 4 s all nodes of one cell were killed, paused with
SIGSTOP, or left alone. The cases alternated for four rounds.

Each figure is one run's median of the healthy cell's p99 in each of the following 8 s, in ms. The median removes single seconds in which other work of the machine ran.

| Callers | Control | Killed | Paused |
|---|---|---|---|
| One process per cell | 0.60, 0.69, 4.14, 0.67 | 0.72, 0.69, 0.72, 0.72 | 0.72, 0.74, 0.65, 0.78 |
| One client for both | 0.69, 0.70, 0.64, 0.70 | 0.70, 0.69, 0.68, 0.75 | 0.68, 0.70, 0.69, 0.83 |
| The same, 10,000 calls/s to the lost cell | 0.69, 0.75, 1.11, 0.81 | 0.79, 0.76, 0.80, 0.78 | 0.90, 0.74, 0.76, 0.76 |
| The same, after the fix | 0.64, 0.61, 0.69, 0.65 | 0.76, 0.71, 0.79, 0.73 | 0.74, 0.75, 0.83, 0.77 |
| One router for both | 2.06, 1.75, 1.50, 4.08 | 3.32, 1.90, 1.93, 1.74 | 1.42, 1.74, 1.49, 1.75 |
| The same, after the fix | 2.30, 2.34, 1.54, 1.71 | 1.96, 1.14, 1.58, 1.85 | 1.25, 1.24, 1.40, 1.40 |

No call of the healthy cell failed. With equal rates, the Go client has about 0.7 ms in all three cases. The router's figures vary too much to show a change below about
half. The worst single second had a p99 of 20.6 ms in a control, and 10.5 ms in a loss.

A client that holds 50,000 waiting calls seems to add about 0.1 ms. That is not explained; it does spend CPU on their timeouts and on their garbage collection.

**One coupling** showed at 100,000 calls/s to the lost cell: its timeouts blocked the timer of all cells for about 0.15 s. The rows with "after the fix" have the change of
[late-timeouts](late-timeouts.md). Cells that share nodes stay in the known issues as `shared-node-latency`.

## Cells that share a node

Nine nodes had six cells, and 16 clients sent 3,000 calls/s to all of them. Three of the five other cells shared one node with the lost cell. These are the p99 of their
calls in each second, in ms, over three runs:

| Fault | The 9 s before | The first second | The next 10 s |
|---|---|---|---|
| Killed | 2 to 8 | 25, 25, 34 | 2 to 8, and once 24 |
| Paused | 3 to 11 | 384, 611, 538 | 3 to 12 |

The first second has the elections of the cells that the lost nodes led: at once after a kill, and after 0.6 s of silence otherwise. No fix was attempted, because a
write cannot commit without a leader. It stays `shared-node-latency`.
