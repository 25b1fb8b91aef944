# Where the time goes on `dense`, at 6d4c551

## The question

One machine shows that a call costs three times its CPU roofline. It cannot show what a call waits for between real
machines, nor why the slowest cells are slowest: loopback has no round trip, and 48 nodes would share 32 cores. The
smallest layout with the target load is `dense`: 48 nodes of 4 cores, 128 cells, 200 million objects, 300,000 calls/s.

The full region's 1.2 million calls/s were the end of a ramp, and were not reached. Its layout, `peak`, did not run: its
hottest bucket needs partitions.

## Method

The unchanged 6d4c551 with TLS and `standard`, from 384 clients on 32 generators of 4 cores. One run of each load, 44
core-hours in all. Every 2 s each machine recorded `/proc/stat`, `/proc/diskstats`, and the CPU time and run-queue wait
of its processes; every 4 s, the node's histograms, whose buckets double. Ten times a second it timed a TCP handshake
with a closed port of a random node. That is the **kernel round trip**, in which no program of ours takes part.

The **limit** is what the same guarantees need on these machines under that load: one kernel round trip for a GET, and
two and a log sync for a PUT. The CPU limit counts 2.2 exchanges, 0.3 syncs, and storage at its saturated cost.

**The hosts were overloaded.** The hypervisor took 11% of the mean machine's time and 47% of the worst one's. The floor's
GET p99 was 189 ms before and 61 ms after. The run at 300,000 calls/s is void by its send lag of 25 ms, so its p99s show
causes and are no result. No call failed outside the ramp, and no answer was wrong.

## The table

Times are in ms. 62,000 calls/s give a node the full region's 1,300.

| | 300,000 calls/s, 60 s | Limit | 62,000 calls/s, 20 s | Limit |
|---|---|---|---|---|
| **How long** | | | | |
| GET p50 | 17.9 | 3.7 | 6.4 | 2.3 |
| GET p99 | 102 | 45 | 41 | 29 |
| PUT p50 | 24.1 | 9.4 | 8.2 | 5.3 |
| PUT p99; the limit is the floor's | 135 | 102 | 54 | 92 |
| Node CPU per call, µs | 184 | 55 to 85 | 479 | 55 to 85 |
| **Phases of a call: p50; p90; p99** | | | | |
| Kernel round trip, generator to node | 3.7; 13; 45 | | 2.3; 8.3; 29 | |
| Admission queue | 0.4; 2.0; 13 | | 0.15; 0.4; 1.9 | |
| Read, from admission to reply | 9.4; 22; 52 | 0.03 | 2.7; 7.3; 22 | 0.03 |
| Write, from admission to reply | 14.6; 31; 64 | 5.7 | 3.9; 12; 31 | 3.0 |
| Of which one log sync | 1.7; 6.4; 18 | | 0.8; 3.3; 14 | |
| Kernel round trip between nodes | 4.0; 11; 35 | | 2.2; 7.0; 26 | |
| **Cells: half; 90%; the last** | | | | |
| GET p50 | 18; 23; 31 | | 5.9; 10; 18 | |
| GET p99 | 92; 117; 149 | | 38; 49; 62 | |
| PUT p99 | 104; 171; 306 | | 42; 74; 127 | |
| **A node's 4 cores: mean; 90%; the last, in %** | | | | |
| Computing in the process | 20; 24; 27 | | 10; 13; 17 | |
| The process's system calls, mostly sockets | 9; 10; 11 | | 6; 6; 8 | |
| The network tunnel's process | 11 | | 8 | |
| Other kernel work: packets and the virtual disk | 19 | | 14 | |
| Idle, waiting for the disk | 3; 5; 6 | | 3; 5; 5 | |
| Idle | 28 | | 46 | |
| Taken by the hypervisor | 11; 25; 47 | | 13; 30; 68 | |
| **Per node** | | | | |
| Run-queue wait of the process's threads, s per s | 1.6, for 1.1 of CPU | | 0.36, for 0.62 | |
| Log syncs per second | 791 | | 848 | |
| Disk writes, MiB/s | 12.6 | | 4.5 | |

The preload of 200 million objects ended on half of the generators after 20 s, on 90% after 27 s, and on the last after 32 s.

## What it shows

- **A typical GET waits for other machines.** Half of it is the confirmation by a follower, 9.4 ms around about 30 µs of
  work. That is 2.3 kernel round trips where the protocol needs one: the rest is the wait for the next round, and the
  queues of two event loops. A read in one round trip removes this phase, and is the first thing to build.
- **A quarter of a GET is in no histogram.** The medians of the phases add up to 13.5 of 17.9 ms. The rest lies between
  the sockets and admission, and in the client. Nodes should time a call from its socket.
- **Threads wait longer for a core than they use it,** although 28% of the cores are idle. The floor has the same wait,
  so the machines' wake-ups are slow. Each thread that a call wakes pays that, so fewer wake-ups matter more than fewer instructions.
- **The syncs do not fall with the load.** A node does as many at 1,300 calls/s as at 6,400, because each of its eight logs
  syncs as soon as it can. That is part of the 479 µs, and the case for one group commit per node.
- **The last cells were on slower machines, and did not have more work.** A node's read p99 correlates with its stolen time
  (0.82) and its sync p99 (0.86), and negatively with its calls (-0.67), because leaders had left the slow nodes. The worst
  cell for PUTs, `cell-048`, was still led by a node that lost 33% of its time. The worst for GETs, `cell-044`, was led by
  one that lost 13%, and that had the longest run-queue wait. Leaders changed 40 times around that minute, 9 of them for slowness.
- **At the limit, both sides are short of CPU.** In the ramp the first calls failed at 570,000 calls/s. In its last 14 s,
  nodes and generators were 15% and 13% idle, and the generators dropped 4.1 million calls in all. The median write then took
  105 ms and the slowest 1% took 2.6 s behind admission, which no limit bounds.

Wrong guess: that the admission queue or the disks would explain the typical call. Together they are 2 ms of a PUT's 24.

## What stands in the way

The GET p50 is 4.8 and 2.8 times its limit, and the PUT p50 2.6 and 1.5 times. The p99s are within 2.3 times that of the
kernel round trip, so on these hosts a better p99 has to come from avoiding slow machines, by hedging and by reads that
any two replicas can answer. Showing it needs hosts whose floor has a GET p99 under 60 ms.
