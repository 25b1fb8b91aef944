# `cell scrub` hung on a stalled disk

**Case:** `stalled-disk-scrub`.

An independent tester of disk faults froze a follower's file system. The scrub of an empty cell had no result after 120 s.

**Cause.** The leader waited for every member that answered heartbeats, which need no disk.

**Fix.** Heartbeat responses already report a stall. After 3 s of it, the member counts as silent, and the command exits 1.
A timeout for the whole scrub would have to allow for the largest cell.

**Cost.** A scrub during a stall of over 3 s does not compare that replica.

**Test.** `TestScrubDoesNotWaitForAStalledDisk`.
