# One corrupted download restored an earlier routing map

**Found by** an independent tester of backups (`corrupt-read-restores-older-map`).

**Symptom.** A proxy flipped one bit in the first download of the newest map. `init --from-backup` exited 0, and a removed rate limit was back. 2a452cb has it.

**Cause.** `readBlob` took one download for the stored content, so `ReadNewestMap` skipped the map. `findMapLoss` then judged another download, which was intact.

**Fix.** Damage needs [a second download with the same bytes](corrupt-read-reported-as-loss.md). A cache can repeat a corrupted response, so the
`Region` also remembers that `ReadNewestMap` skipped a map, and `findMapLoss` reports it. The reproduction now restores the newest map; its control passes.

**Rejected.** Comparing the version in use with the recorded one: a running region writes maps during a drill, and each would count as a loss.

**Cost.** None beyond the second download.

**Test.** `TestCorruptedDownloadsNeverGiveAnEarlierMapWithoutALoss` failed with the second download alone.
