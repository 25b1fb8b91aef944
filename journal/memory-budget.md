# Memory budget

With 25 stores and `--cache-size 64MiB`, the block cache reached 1.5 GiB. Pebble charges memtables to the block cache, so the
engine gave the cache an allowance of two 48 MiB memtables per store. Small memtables left that allowance to blocks.

## Memtables

| Option | Outcome |
|---|---|
| Keep the allowance, and correct it from Pebble's metrics | Not built. The correction lags, and a memtable that has once been large stays resident. |
| Give the first stores large memtables, and later ones less | Not built. Replicas would differ by 7x for no reason. |
| **No allowance; memtables of 1/150 of the cache** | The bound is Pebble's own accounting. 25 stores stay within a 64 MiB cache in a test. |

Pebble fixes the size when a store opens, so a node with one cell gets the same memtables as one with 25. They reach 48 MiB at 22.5 GiB of memory.

## The allocator

The accounting was then right, and the process still outgrew it. Three nodes, each with one core, 20 replicas, 4.1 GiB of tables and a cgroup of
420 MiB (a budget of 210), served 1,500 calls/s with uniform keys. Their anonymous memory rose to 390 MiB in 48 s. The page cache shrank to 18 MiB,
every evicted filter of 200 KiB came from the disk, and calls failed. The live Go heap was 22 MB.

The rest was glibc's arenas. A goroutine changes threads at a blocking read, so each thread's arena fills in turn while the others keep their freed blocks. One
run with a different setting on each node, on a heavily loaded machine:

| Setting | Anonymous MiB after 12, 24, 36 and 48 s |
|---|---|
| Default | 220, 244, 272, 294 |
| One arena | 160, 167, 172, 177 |
| **One arena, and `mmap` from 128 KiB** | 155, 162, 162, 159 |

## The heap

The first version set the runtime's memory limit to the budget minus the resident memory outside Go. We suspected its collections of causing the
collapse above, wrongly. We removed it anyway: near its limit the runtime spends half of the CPU collecting, which turns a full queue into an outage.
With only the `GOGC` tuner shrinking its headroom, a node with 25 replicas then peaked at 534 MiB of a budget of 512 under large PUTs: the tuner runs every 2 s, and
left nothing for the program's code. The limit is therefore back, at three quarters of the heap's share but always twice the live heap or more.

## Full caches

On `deep`, a node's memory still rose by 10 MiB a minute at the end. To find its limit, three nodes with one processor, 20 replicas and 1 GB of tables each ran
on one loaded machine, with a garbage collector. In each run the memory rose for about four minutes and then nearly stopped, but above the budget. The quarter
of the heap's share that Go leaves must cover 40 MiB of resident code, and the allocator, which held about 450 MiB for 400 MiB of caches. The caches now give up
the difference, which is 16 MiB of a budget of 2 GiB.

| Budget, load | Peak resident MiB of the three nodes |
|---|---|
| 640 MiB, 9,000 calls/s with uniform keys, before | 609, 662, 662; still rising by up to 3 MiB a minute after 8 minutes |
| 256 MiB, 5,000 calls/s of `standard`, before | 285, 295, 285; 148 calls failed |
| The same, after | 225, 227, 227, constant for the last four minutes |

The run with 640 MiB (J23) was repeated after that change: three nodes with one processor, 21 replicas and 1.3 to 1.5 GB each, at 6,000 calls/s with uniform keys
for 13 minutes. Two nodes reached 612 and 623 MiB after four minutes, and never exceeded 624. The third stayed near 624 MiB until the ninth minute. Its Go heap then
grew by 30 MiB within 90 s, and it stayed at 653 MiB, 2% above the budget. Its C heap had the same size after 5, 10 and 13 minutes. So nothing grew
steadily. The machine's load average reached 120 on 32 cores, and 0.1% of the calls timed out. The limit's headroom has since
[changed](bugs/move-backlog-memory.md#second-attempt), and the block cache now [gives way](bugs/move-backlog-memory.md#third-attempt) to a heap that exceeds its share.

With both changes the run was repeated once more, at a load average of 25 to 60. The nodes peaked at 590, 616 and 619 MiB in the fifth minute, and not higher in the
other eight. No call failed.
