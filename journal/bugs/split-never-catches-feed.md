# A split under a load of large changes never catches up with the feed

**Case:** `split-never-catches-feed`. **Open.**

**Found by** an independent tester of the limits of size and count.

**Symptom.** With 128 PUTs of 4 KiB in flight, the split stays at "0 of 2 done", and a feed that is limited to 64 MiB grows
to over 1 GiB in 40 s.

**Cause.** New changes enter the stream that the split divides, and nothing is trimmed meanwhile. On four saturated cores the
transfer moved 210 MiB in 36 s as background work, while the load added about 30 MiB/s.

**Attempts.** Neither was kept, because the case still failed:

1. New changes of the upper keys go straight to the second stream. The transfer is then finite, and the test below converges.
   But the backlog from before the split outlasted the 40 s: the feed had 1,111 and 1,301 MiB.
2. In addition, trims continue during the split. They fell behind too, and the feed had 1,310 MiB.

Both together passed the model tests of the feed. The guess is that the transfer and the trims also need a larger share of a
saturated node, or that writes must slow down while the feed exceeds its limit.

**Test.** The expected failure `TestSplitCatchesUpWithAFeedThatGrowsFasterThanItsTransfer`.
