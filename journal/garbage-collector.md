# Sizing the Go garbage collector

> **Superseded in part:** the limit of the heap, by [memory-budget](memory-budget.md).

## Problem

With cgo, Pebble's caches are outside the Go heap, so a node's live heap is small and `GOGC=100` collects often. A fixed high `GOGC`
multiplies the heap under overload, and the block cache too in a build without cgo. `GOGC=off` with a memory limit lets every idle
process grow to that limit, which rules out hundreds of nodes on one development machine.

## Decision

A node sets `GOGC` every 2 s, between 50 and 800, so that the heap may grow by up to 128 MiB per core and a sixteenth of the memory.
`GOGC` in the environment turns this off.

## Measurement

Commit 47e95df on an otherwise idle 32-core EPYC machine: three nodes on two cores each, 8 cells, TLS, 500,000 objects, the standard
mix for 6 s, three alternating runs.

| | `GOGC=100` | Tuned |
|---|---|---|
| GET p99 at 10,000 calls/s, ms | 3.2, 3.7, 4.2 | 2.1, 2.6, 2.8 |
| CPU per call at 10,000 calls/s, µs | 278, 284, 277 | 268, 276, 281 |
| Calls/s in a closed loop | 86,500, 102,900, 89,100 | 85,300, 89,700, 91,500 |

The expected gain was CPU, and none is measurable. The tuner stays for the 30% lower GET tail. PUT p99 was 5 to 545 ms with either
setting, probably because of the failed leadership transfers in [node-restart.md](node-restart.md).
