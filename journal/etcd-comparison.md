# One cell against etcd

`make bench-etcd` drives one cell and etcd 3.7.4 with the same generator: 3 × 2 pinned cores, sync and mutual TLS on, every
answer checked. etcd gets its best case: reads spread over all members, bounded ranges, an index of directories,
GOGC=800, a restart after the preload, no history compaction, and no versions, garbage records or retry results.

The machine is an otherwise idle 32-core AMD EPYC VM. Each figure is the median and range of three runs of 6 to 8 s on
fresh clusters. Rows marked † ran beside one or two other clusters on other cores, and shared the disk and the L3 cache.

| Workload | cellindex calls/s | µs per call | etcd calls/s | µs per call | Rate; CPU ratio | Target |
|---|---|---|---|---|---|---|
| `standard` | 84,800 (80,900–86,800) | 33.4 (32.7–34.8) | 31,700 (30,600–36,100) | 154 (138–165) | 2.7; 4.6 | 4 **missed**; 4 met |
| … with follower reads † | 104,100 (93,600–105,100) | 42.1 | | | 3.3; 3.7 | |
| … baseline b5bbf82 † | 56,100 (52,700–65,400) | 49.7 | | | 1.8; 3.1 | |
| GET † | 178,000 (176,000–184,200) | 9.9 | 52,400 (44,500–55,100) | 85 | 3.4; 8.5 | 3 met |
| PUT † | 65,500 (62,500–69,400) | 40.8 | 21,400 (20,600–26,300) | 192 | 3.1; 4.7 | 3 met by the medians; the pairs gave 2.6 to 3.2 |
| LIST † | 10,500 (10,100–11,000) | 166 | 9,000 and 9,500 | 491 and 519 | 1.1; 3.0 | 3 **missed** |
| … with follower reads † | 28,100 (27,200–29,500) | 145 | | | 3.0; 3.5 | |
| 90% GET, 10% PUT, follower reads † | 139,400 (134,100–145,200) | 28.1 | | | | 42,000 per core **missed**: 23,200 per core, 35,600 per busy core |
| One bucket, PUT † | 80,600 (70,400–80,900) | 33.2 | | | | 35,000 met |
| One bucket, GET † | 196,100 (180,100–214,200) | 9.0 | | | | 200,000 **missed** by 2% |
| `standard`, p99 ≤ 10 ms † | 23,400 (23,300–50,800) | | 9,400 (6,300–12,200) | | 2.5 | 10 **missed** |

The `standard` rows are at 3401aa0 and the others at ff769d5. GET, PUT, LIST and the last row have 200,000 objects, and the
others 500,000. LIST has 128 calls in flight, and the others 1,024. At ff769d5, `standard` gave 74,300 (70,600–91,000)
against 36,600 and 39,000, so the ratio itself varies between about 2.0 and 2.7. Two etcd runs at ff769d5 are omitted,
because the checker caught a bug in our adapter: it did not index a directory again after a refused write.

## Why the rate targets are missed

The leader's two cores are the limit, while etcd reads on six. The roofline of 28 µs per call assumed one stored key per
write; a PUT stores two or three. Four times etcd needs about 16 µs per call on the leader. The leader's profile, taken
without TLS on a busy machine, has no dominant entry:

| Part | Share of the leader |
|---|---|
| LIST: seeks in each level 12%, steps 5%, building the page 4% | 22% |
| Point reads: Pebble 6%, row cache 5% | 11% |
| System calls | 10% |
| Apply, mostly the skip list | 8% |
| Flushes and compactions | 7% |
| Allocation | 5% |

The hottest functions are those that first touch a piece of memory, so we attribute most of this to cache misses.

The last row of the results is the least reliable: each step of its search lasted 2 s, and two write-heavy clusters shared the disk
during cellindex's steps but not during etcd's. The p99 was 4 to 5 ms at 16,000 calls/s and 9 to 17 ms at 44,000, and the
search stopped low twice after a step with 22 to 26 ms at 26,000. Those outliers are not diagnosed. The same search
offered 126,000 calls/s for 2 s, of which only 57,000 to 62,000 succeeded.
