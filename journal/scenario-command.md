# Tools for a region of hundreds of machines

The first runs on 493 machines were limited by the tools: no history passed, a generator missed its start, `status`
blamed three healthy racks, and each fault was timed by hand while the machines idled.

All figures here are single runs on one shared 32-core machine: 2,048 cells on 84 loopback nodes, with TLS.

## `verify record`

| 100 calls/s for 15 s | CPU | Peak memory | Failed calls | Violations |
|---|---|---|---|---|
| 4b33124 | 49.8 s | 1,013 MB | 59 | 57, after timeouts |
| Now | 2.7 s | 141 MB | 0 | 0 |

Each of the 4,096 buckets fetched its garbage once a second, which is 41 unrecorded calls per recorded one, and parsed
the routing map each time to find its routing key. The key is now computed once, and a bucket gets at most one fetch per
ten calls. The two changes were not measured separately.

Such a history would also have proved little: with a call every 41 s per bucket, two calls almost never overlap. Options:

- Use a few cells. That keeps the races, but a power loss must be checked in every cell.
- Divide the cells among the generators. Kept, but it gives only about 1 call/s per bucket.
- Let a rarely used bucket's four workers call at the same instants. Kept. Denser loads keep their Poisson times.

## The slow generator

| Injected round trip | First of ten clients is ready | All are ready |
|---|---|---|
| None | 1.6 s | 3.0 s |
| 30 ms | 5.1 s | 10.4 s |
| 90 ms | 13.6 s | 26.9 s |
| 3 ms, and 1 s for each new connection | 5.1 s | 10.4 s |

`ConnectAll` searched 16 cells at a time, so it took 128 round trips in sequence. `bench` connected eight clients at a
time, so ten took twice as long as one. `bench` now connects them together. The delay of the original machine was not
recorded, so this shows a sufficient cause and not the actual one. A scenario no longer guesses the set-up time: its
generators agree on the start once all are ready.

## The rack alarm

One client's report was enough to mark a node. Options:

- Let the client withhold reports while it is overloaded. Released clients would not, and a bad link is not overload.
- Require two connections at one node. The clients of one overloaded machine would meet that.
- Accept a single report if there is no other client. The failing recorder was the only client of an idle region.
- Require two IP addresses, and report a single one as that host's problem. Chosen: it names the machine to look at, and
  front ends behind one NAT address still raise an alert.

## One command

Some machines can be reached only by starting one command on all of them, and lose power only from outside.

| Design | Problem |
|---|---|
| A controller runs each step through a remote shell | Impossible on those machines, and each step would cost up to 1,000 logins |
| Every host follows one fixed timetable | A preload, move or repair takes an unknown time, so the machines idle or the step is cut short |
| Barriers stored in the region, as the shell script stored its start time | The region is absent while it is replaced, and is the system under test |
| **Every host derives the plan from the same files, with barriers on the first generator** | The first generator must survive. Chosen |

`scenario run` only starts that same command through a hook, so both ways share every scenario. The first generator
also merges the results, which makes the files to collect independent of the number of generators.

External faults can be tens of seconds late. Measuring from their scheduled time would have been wrong, and a forgotten
fault would have passed. The affected hosts therefore observe them, and the load lasts until they have.
