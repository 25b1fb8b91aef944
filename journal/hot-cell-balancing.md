# Relieving hot cells, cheapest remedy first

**Problem.** On `half`, the balancer's two bucket moves went to cold neighbours and to the twelfth-hottest bucket while the three
hottest failed. It visited cells in the order of their IDs. A move encodes every key on the saturated leader, and took 161 s.
Meanwhile it pinned the cell's replicas, so they never reached the 4-core nodes.

## When a cell is hot

| Option | Verdict |
|---|---|
| Predicted utilization, with a regional overhead and a correction per machine (before) | Removed. The estimate is about 130 µs per call, and `half` took 816 |
| Measured saturation alone | It takes 7 s, and cannot tell a hot cell from `deep`. It still gates bucket moves |
| Failed calls | Not built. They also follow every fault |
| **One cell has more work than all replicas of the median node** | Chosen. That is about 850 calls/s on `skewed` and `half`, and 1,400 on `deep`, whose hottest cell has about 750 |

A replica moves on this estimate alone, but only to a node that then has 60% of the source's work per core. Equal nodes never
qualify for one hot cell, so the churn of [load-balancing](load-balancing.md) cannot return. That replaced the peak load after the loss
of a rack, its four thresholds, the rule for weak followers and the backoff of copies. The price: a follower stays on a machine that
another process saturates.

## Overlap

On `skewed`, a node with 13 replicas already shares a cell with 26 of its 46 possible partners. A strong node therefore rarely fits
into a given cell.

| Option | Verdict |
|---|---|
| Use only nodes that fit (before) | Usually no move |
| Move at once, and repair the overlap afterwards | Not built. For a while, the loss of the hot cell would stop another |
| **Evict the conflicting cells from the strong node first** | Chosen. Each step took 3 to 4 s more on real machines |

## Weights

| Share of the replicas | Result |
|---|---|
| Proportional to cores | Rejected on paper: a strong node would have no headroom |
| Square root of the cores | In the model of `skewed`, the hot cell never reached all three strong nodes |
| **That, up to three quarters of the possible partners** | 1.3 times the share on `skewed`, and twice on `half`. The cell arrives |

With equal weights, strong nodes took replicas at the same moments, and the first six cells of `half` had only strong nodes. A fixed
random offset per node prevents that.

## Results in the model

`go test -tags long -v ./internal/control -run 'Hot|Unequal|SaturatedRegion'`. Every copy takes 8 s, evictions too. Single runs.

| Shape | Result |
|---|---|
| `skewed` | All other leaders have left before the first copy. A strong node leads after 14 s, and all three replicas are on strong nodes after 46 s and 7 copies |
| `half` | Strong nodes lead the five hottest cells after 18, 22, 29, 40 and 59 s |
| `skewed` without a hot bucket | 2 transfers in a minute, and no copy |
| `deep`, speeds from 0.5 to 1 | A few transfers in the first minutes, then none in 3 minutes, and no copy |
| Drain of 15 nodes of `dense`, 10 seeds | 1 to 4 of about 130 copies repeated an earlier one, to reduce overlap. None does now, and the total is the same |

These runs waited 4 s before the first copy, and 2.5 s is the present value.

## What failed

- Tripling the cost of a saturated node oscillated: leaders left, the cost decayed, and they returned. The cost now stays while a
  tenth of the samples show saturation.
- Without the correction by utilization, the test with intermittent load made 9 transfers against its limit of 8. A leader now leaves
  from 1.375 times the mean load instead of 1.3.
- On real `skewed` with 13,000 calls/s, the first strong replica voted after about 27 s, but the leadership moved only 9 s later. Five
  other cells had just left that node as slow, which barred it for all cells. A hot cell now asks only its own replica. That change
  was tested only in the model.
