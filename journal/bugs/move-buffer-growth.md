# Scan buffers of a move that grew exponentially

**Cases:** `move-buffer-growth`, `move-buffer-growth-garbage`.

**Found by** an independent tester of large requests and states, without any fault.

**Symptom.** The move of a 35 MB bucket took a node with a budget of 1 GiB past 2 GiB, and up to 9 GiB.

**Cause.** Eight buffers circulate between the scan of a table and its encoder. Each was grown to the capacity of its predecessor, and
`slices.Grow` overshoots, so the capacities could rise with every batch once a large row had overflowed one buffer.

**Fix.** A buffer is grown to the batch size, a constant. Its capacity then depends only on the rows that it has held. No cost.

**Test.** `TestCopyOfUnevenRowsAllocatesInProportionToTheirSize` allocated 7.6 GB for a table of 8 MiB without the fix, and allows 128 MiB.
