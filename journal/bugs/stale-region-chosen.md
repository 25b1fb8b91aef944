# A client reads and writes in the remains of an earlier region

**Case:** `stale-region-chosen`, which is still open. **Found by** an [independent test](../zone-disk-region-tests.md). With two stale and three paused endpoints, no cached
map and no pinned region, 4 of 4 `object get` returned the earlier region's object.

**Cause.** Without a majority of the endpoints, the [search](../region-choice.md) takes the only region that answers.

**No rule on these answers serves both cases.** Let two of five endpoints answer for region X, and the others be silent. In one history those are nodes of X, and in the other
of the intended region Y, which has X's addresses. The client receives the same messages in both. It must either refuse the survivors of X, against P7, or follow the remains of X.

**The attempt that failed** is commit 9135fc4d. A client without a pin or a cached map refused a region of which under half answered, counting its endpoints and up to 64 nodes
of its map, and named `--region-id`. That ended the reported case on real processes. It was undone, because it caused more than it cured:

- `cellindex verify` did not start, because its client that reaches one node was refused.
- An independent tester found that commands such as `node remove`, `automation pause` and `maintenance` use a client too, and were refused while most nodes were down.
- The same tester found that an endpoint which is spelled unlike its address in the map counted twice, and a retired one as dead. A client was refused with 4 or even 6 of 6 nodes up.

It also weakened P7, so that `TestLostPartitionFailsOnlyItsOwnKeys` needed a pinned region. And it only narrowed the bug: an earlier region on half of its nodes was still followed.

| Option | Decision |
|---|---|
| Always require a majority of the endpoints | Not built. One dead endpoint of two would stop every new client |
| Certificates that name the region | The next to try, since it adds evidence. The ID is drawn after they are issued, and a restore draws a new one, so both would have to issue certificates |

**Test.** `TestOnlyRegionThatAnswersIsChosenUnlessAnotherIsPinned` is the expected failure.
