# Routing

## Problem

Every call needs its cell without I/O, for 60 million buckets, also while the control cell is down. One lost cell must
affect few accounts.

## Routing key

The key is `hash(account, shard) ‖ hash(account, bucket)`. SipHash is keyed, so a tenant cannot aim names at one cell;
xxhash with a seed was rejected for that reason. The account's 128-bit hash is the SipHash key of the bucket's hash,
which avoids concatenating the two names and so any allocation. The shard is the bucket hash modulo `shards_per_account`.

`BenchmarkFullRegionBalance` routes 30 buckets for each of 2 million accounts:

| Cells | Fullest cell / mean | Emptiest / mean | Most accounts on one cell |
|---|---|---|---|
| 128 | 1.014 | 0.985 | 1.577% |
| 4,096 | 1.113 | 0.893 | 0.054% |
| 8,192 | 1.181 | 0.842 | 0.029% |

## Map

Two representations were considered: wide spans plus a separate table of moved buckets, and one flat list of span
boundaries. The first wire format had the former. The flat list costs two entries per moved bucket, but cannot express a
gap or an overlap, and one `overlay` function serves moves of any width. At 8,192 cells and 100,000 moved buckets it
encodes to 5.44 MB, and the delta of one move to 64 bytes, so the simpler one stayed.

`BenchmarkLookup` (hash and lookup of random buckets in that map, no allocation), on a shared, busy virtual machine:

| Variant | ns per lookup |
|---|---|
| Binary search over 208,000 boundaries | 735 (one run) |
| With a 16-bit prefix index | 648 to 671 (three runs) |

Wrong guess: that removing 15 of 18 search steps would remove most of the time. The upper steps were cached anyway. The
profile shows two or three cache and TLB misses of about 200 ns each, which a 6.6 MB table cannot avoid on this
machine. With 8,192 cells and no moved buckets, hash and lookup together take about 200 ns.

On an idle machine, alternating the two commits three times: 288, 307 and 349 ns without the index, and 220, 232 and
306 ns with it.

## Distribution

A store keeps the last 256 deltas, not the last 256 maps (1.7 GB at full size). A receiver that is further behind gets
the whole map, whose encoding all receivers share. A damaged map file is ignored, not fatal: it is a hint that any peer
can supply again.

## Finding another owner

A review reproduced two ways in which a client missed a serving owner. `client/outage_test.go` has both.

- After a failure a call tried the candidate that followed the failed cell. A cell reached by a redirect need not be a candidate, so the call
  returned to the cell that had redirected it, and never tried the map's. Each call now cycles from the last cell that the client chose.
- The tick advanced the search only if it also started a probe round, and arriving calls started those first. At 3,300 calls/s the client made
  no map poll in 2 s of an outage. The search no longer depends on the probes.

An independent check then saw a bucket fail for 33 s after a move whose fence had lasted 16 ms. The checker relayed all
traffic between nodes through its own saturated process. Round trips took 1 to 2 s, while the nodes' process delay
stayed near 1 ms, and every cell held elections. That was the checker's fault, but the failures were the client's: the
errors alternated between the old and the new cell.

A trial withdrew a call that was in flight after 0.25 to 1 s. With few calls per client every call is a trial, so once
both cells answered later than that, no attempt lived until its answer. The first map keeps the former owner a
candidate for the client's lifetime, and a move in progress makes its destination one. On simulated time with a reply
delay of 1.1 s, a PUT failed in all three cases: moved, moved with a stale map, and being copied.

| Option | Verdict |
|---|---|
| Never withdraw a call in flight | A silent former owner would hold it for 3 s instead of 250 ms |
| Send a copy as the trial | Costs no attempt, but needs a call that can never commit and a second kind of result. Not built |
| At most two withdrawals, to any cell that the map names | Took 4.95 s with a stale map |
| **The same, unless the call has followed a redirect that is newer than the map** | Chosen |

The simulation confirms this cause with real nodes. Twenty clients each repeated a PUT for 33 s, while every write between
data nodes had a random delay. The table has the failed calls of five runs, before and after 5955e31.

| Longest delay, one way | Unmoved bucket, before | Moved, before | Unmoved, after | Moved, after |
|---|---|---|---|---|
| 0.4 s | 0, 0, 0, 0, 0 | 8, 3, 5, 10, 11 | 0, 0, 0, 0, 0 | 0, 0, 0, 0, 0 |
| 0.6 s | 0, 0, 0, 0, 0 | 46, 66, 38, 48, 70 | 0, 20, 0, 0, 0 | 0, 0, 20, 0, 0 |
| 1.2 s | 0, 140, 0, 0, 140 | 140, 140, 106, 140, 112 | 0, 119, 140, 80, 101 | 140, 140, 0, 20, 140 |

Before, the move alone cut the successes at 0.6 s from 565-736 to 126-243. Now it makes no difference. But the fix would
not have prevented the whole outage: at round trips of 1 to 2 s a cell often fails for all 33 s, with or without a
move. Such delays exceed the election timeout of 0.6 s, which is the probable cause.
