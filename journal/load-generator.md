# A generator for thousands of clients and cells

## The problem

Runs on real machines showed four faults in the measurement itself:

- One client per generator hid a failure: `dense` passed with 48 clients, and failed 1 to 2% of calls with 384.
- Probing each cell every 200 ms added an estimated 16,000 writes/s to 100,000 calls/s at 3,200 cells.
- A generator kept a dense HDR histogram per cell and operation. At 4,096 cells that is an estimated 335 MB of memory.
- Targets were ratios to an idle echo, whose p99 of 8 ms even a service that does nothing misses by 2x to 6x under load.

Timings below are from a 32-core machine that had other load, over loopback.

## Many clients

| Option | Cost | Decision |
|---|---|---|
| A process per client | A data set each: 640 MiB at 4 billion objects | Not built |
| A `Run` per client, as the fault benchmarks had | A sender, a recorder and 8 MB of write tracking each | Removed |
| One arrival process that gives each call to a random client | Only the clients | Chosen |

Splitting a Poisson process at random gives independent Poisson processes, so each client sees the arrivals that it would
draw itself. The check for stale reads also gets stronger, because a read now usually comes from another client than the write.

At 6,250 calls/s to four nodes, single runs of 4 s, the generator with its clients used 157 µs of CPU per call with 1 client,
196 with 32, and 217 with 167. The null service's generator, which has no TLS and checks nothing, used 118 with 32.
With 4 billion objects and a garbage collector, a generator on two cores needs about 5 s and 640 MiB to start.

## Probes

The budget is 2% of the load. A probe is half writes, and the workload a quarter, so probes are limited to 1% of the calls.
The interval stays 200 ms at 128 cells and 300,000 calls/s, and becomes 2.7 s at 4,096 cells. That has two consequences:

- A second without a probe takes the previous probe's outcome. Otherwise an outage would count for 37% of its seconds.
- An outage is noticed up to one interval late, so the longest need not be the last to end. The report has both, and the
  restart benchmark writes to every cell itself.

Each generator probes its share of the cells. It stores each cell's accounts once, and the impaired cells per second.

## Result files

With 97 generators and 4,096 cells, a histogram holds 11 values on average after 60 s, so its fixed overhead decides the size.
DDSketch's paginated store keeps few values as a list, and encodes them as one-byte differences. With gob and gzip, a
generator's file has 209 kB when calls are spread evenly, and all 97 have 19 MiB. A longer run fills more bins; its size was
not measured. Storing percentiles instead would be smaller, but they do not merge.

## The floor

The null service was a single-file experiment. Splitting it could have changed it, and a slower floor would flatter every ratio.

- Each of four nodes wrote the same number of bytes, within 3%, for the old and the new generator, in read modes 0 and 3.
- One after the other, the old program had a GET p99 of 1.4 ms and the new one 4.1, which looked like a regression. It was
  the machine's other load. Run at the same time, each against its own nodes at 4,000 calls/s, they agree:

| p99, ms | Old | New |
|---|---|---|
| GET | 7.6, 6.0, 3.7, 3.5 | 7.3, 6.0, 3.8, 2.8 |
| PUT | 12.4, 11.7, 7.3, 5.8 | 12.2, 11.5, 6.8, 5.5 |

Its clients keep a goroutine each, unlike those of `bench`: a send is a blocking write, so one sender would queue the clients
behind each other and raise the floor. Earlier floors were medians of the clients' percentiles. The floor is now the
percentile of all calls, as for `bench`.
