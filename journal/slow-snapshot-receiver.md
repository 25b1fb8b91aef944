# A slow receiver looked stalled to the source of its snapshot

**Problem.** `TestSnapshotThatProgressesOutlastsTheIdleTimeout` failed in 3 of 40 runs. The source deleted its checkpoint after 16 s, while the
receiver still wrote at 40 KiB/s. A source takes its own reads for progress, and gives up 15 s after the last one. It reads ahead as far as the connection
buffers, so a receiver that needs over 15 s for those chunks lost its source. The test probably met that when a compaction had merged its data into one file.

| Option | Decision |
|---|---|
| Limit the sender instead, in the test | Hides a real fault: each attempt continues the partial file, but needs a new checkpoint |
| Progress messages on the snapshot's stream | A sender of 6d4c551 takes any message for success |
| **Every 2 s, the receiver has the source read one byte of the file** | Chosen. It needs no new message, and costs nothing for a file that takes less |

The test then passed 132 of 132 runs.
