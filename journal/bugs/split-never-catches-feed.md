# A split under a load of large changes never catches up with the feed

**Case:** `split-never-catches-feed`.

**Found by** an independent tester of the limits of size and count.

**Symptom.** With 128 PUTs of 4 KiB in flight, the split stays at "0 of 2 done", and a feed that is limited to 64 MiB grows
to over 1 GiB in 40 s.

## Causes and fixes

| Cause | Fix |
|---|---|
| New changes entered the stream that the split divides. The transfer moved 6 MiB/s as background work, and the load added 30 | A new change or garbage item enters the stream of its key, so no load adds to the transfer. Its scan of the changes ends where the feed ended when the split began |
| Nothing was trimmed during a transfer | A trim deletes from both streams. It reads again the chunks that the transfer has moved since its plan, so both sizes stay exact |
| A trim had the share of a move, although the writes set the rate that it needs | Its share grows with the excess. From 1.5 times the limit it is not paced |
| A tmpfs refuses `RWF_NOWAIT`, so each block of a scan was a blocking read. That gives up the processor, and a saturated node returns it late: a trim got 6% of the core | A file in a tmpfs is read like one in the page cache |

No encoding changed. A leader of the previous release does not finish another's split, and joins the two streams, whatever they hold.

## Measurements

Three nodes of one core, with their data in a tmpfs. One run each, except for the second row.

| Version | Boundary | Feed after 40 s, MiB |
|---|---|---|
| 05b57e44 | None in 40 s | 1,254 |
| The first three fixes, in four runs; two had a wrong estimate of the excess | After 8 to 16 s | 520 to 627 in the three long runs |
| Only the fourth | None in 40 s | 1,317 |
| **All** | Within 4 s, and the move took 2.2 s | 60 to 65 throughout 60 s |

An earlier attempt with the first two fixes was dropped, because the trims fell behind. Its guess, that they need a larger share, was half
of the cause. Goroutine dumps showed the rest.

**Not measured:** a feed whose oldest changes have left the page cache. A trim reads what it deletes, so it then depends on the kernel's readahead.

**Cost.** During a split, each batch decodes its changes and garbage twice, and can write two chunks instead of one.

**Tests.** `TestSplitCatchesUpWithAFeedThatGrowsFasterThanItsTransfer`, `TestWritesDuringASplitAddNothingToItsTransfer`,
`TestTrimDuringASplitAccountsForChunksThatMoveAfterItsPlan` and `TestFileInATmpfsIsReadWithoutABlockingCall`. The share of the trims has only the runs above.
