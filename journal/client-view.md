# Showing what clients experience

## Problem

Status was computed from Raft state alone. It said "healthy" while a leader ran a tenth of the time and the median GET
took 83 ms, and while 69,853 calls failed as `OVERLOADED`, of which nodes had refused 4. Clients shed load, wait for
elections and fail to connect where no node can count it.

## Getting results to the nodes

| Option | Cost with 2,000 clients and 4,096 cells (calculated) | Result |
|---|---|---|
| Scrape histograms by cell and method from each client | 4,096 × 4 × 19 series per client; `status` learns nothing | Only by method, in `clientmetrics` |
| A report to each leader every 5 s | A client calls a cell once in 7 s, so reports would add about 70% more packets | Rejected |
| One report for all cells with each map poll | No packet, but every node exports every cell | Rejected |
| Add the results to the next call to the same cell | 4 bytes per distinct result, and no packet | Chosen |

A session keeps a list of (method, latency bucket, failure, count), which usually has one element. Nothing arrives
while a cell is down, but status sees that case by itself.

Calls do not show an unreachable node: a follower gets none, and a relay hides a leader. A client therefore pings the
nodes of one cell every 3 s. That is one packet per second, or 0.17% of a client's 600 calls/s.

## Cost

Share of the CPU profile samples under the new code, over 10 s of the standard workload with one scrape per node. The
machine had 32 cores and a load average of 80 to 290, so a difference between two builds would have been noise. Each row
is one run. Encoding the results and receiving pings and their replies are not included.

| Version | Clients | Offered calls/s | Nodes | Generator | Together |
|---|---|---|---|---|---|
| First | 384 | 30,000 | 1.35% | 1.9% | 1.5% |
| First | 1 | 100,000 | 1.3% | 5.0% | 2.3% |
| Method stored when the call starts | 384 | 15,000 | 1.4% | 2.3% | 1.7% |
| Method stored when the call starts | 1 | 60,000 | 0.7% | 0.8% | 0.7% |

The first guess for the 5.0% was the linear search of the list, which took 0.1%. It was the cache misses of reading the
request again when the call ended. In the third row each client makes only 39 calls/s, so its pings weigh 15 times as
much as in a full region.

Evaluating the status of 1,000 nodes and 8,192 busy cells takes about 250 ms on that machine, and yields 2.9 MB.
One pass over the results instead of one per method gained little (285 ms). The control cell's rounds do not request
the results, and Prometheus should scrape the region from control-only nodes.

## Alerts

Rules over each node's series needed a second implementation of "this cell has no leader", and paged when a new leader
was not scraped yet. Rules now select the problems that status computes. A cut-off node reports every cell as down, so
only the observers that reach the most nodes count.

A slow node hands over within seconds, after which its own call metrics are empty. It is named from the delay that
its leaders measure, in a majority of its cells. A fixed threshold on its process delay would miss a slow disk or
network, and would fire for every node of a busy region. With 8,000 calls/s at a load average of 144, 100 of 100
statuses were healthy.

Time to detection in one run of `test/operations`, with Prometheus 2.42 and the files of `deploy/`:

| Incident | Status | Alert firing |
|---|---|---|
| A leader runs a tenth of the time | 1.6 s | 18.2 s |
| An account floods a cell | 1.6 s | 11.5 s |
| A full disk | 0.3 s | 13.5 s |
| A client's packets to one rack are lost | 7.5 s | 11.6 s |

## Rate limits

- `OVERLOADED` would have made clients pause the whole account in that cell, and retry until the timeout. A limit on one
  bucket must not delay the others, so it has its own reason, which the client repeats locally for 100 ms.
- Dividing an account's limit among its cells would halve it for an account with one bucket, and a shared counter would
  make cells depend on each other. Each cell therefore applies the whole limit.

With a limit of 2,000 calls/s and 40,000 offered by 8 clients, 2,006 were answered. With follower reads forced it was
2,602: followers have their own counters, and the leader learns of their reads only with a call that it admits.
