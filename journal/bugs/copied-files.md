# A copy from the last second lost acknowledged writes

**Cases:** `known-j1-old-disk`, J1, J2.

An independent check of the promises found this, and [old-disks.md](../old-disks.md) accepted it. An independent tester of histories then
reproduced it: copy a follower's directory, acknowledge a PUT that the third replica lacks, kill all three, and start the third
replica and the copy. The PUT was lost.

## Cause

No witness had seen a later generation, and the restart gate waits only 0.5 s for a silent peer, because a cell must restart with one rack down.

## Fix

The content of the copy equals that of a disk after a power loss, but its inode number, creation time or disk serial does not. The manifest
records a hash of those for `log/synced`, the one file that every sync changes and nothing replaces. With another hash, the gate has no
timeout. It opens once the silent voters and the copies together form no majority, or once no voter is silent. The vote floor then lasts
until a leader has caught the replica up; the ordinary floor would fall when the peer with the write stops again.

Making every copy suspect was rejected, because a region that is migrated by copying its disks would have no replica left.

## Cost

Of three voters, a copied one serves only after both others have answered. The same holds
at every start on a file system without stable inode numbers.

## A copy over the existing files

The developer who reviewed the proof below found a case outside it. `cp -a copy/. data` keeps every inode and creation time, so it passed for a
rollback in place, although the file system has seen it.

| Evidence | Verdict |
|---|---|
| A change time after the modification time | Misses `cp` without `-a`. A recursive `chown` or relabeling at each start would make every replica a copy |
| The time of the last write, stored in the file | A power loss keeps the inode's times and the unsynced content at different moments |
| 128 KiB reserved past the end of `log/synced`, which a truncation frees | Chosen. The storage ID covers whether they exist |

On loop devices with ext4, XFS and Btrfs, the blocks survived writes, `chown`, a reflink copy of the file, a remount and the replay of the journal.
`cp`, `cp -a` and `rsync --inplace` onto the file freed them. A program that overwrites without truncating, such as `dd conv=notrunc`, stays a rollback
in place, as does any overwrite where no blocks could be reserved. The cost is 128 KiB per replica and one sync at its creation.

## What no design can fix

A snapshot that is reverted in place keeps all three properties. Take voters A, B and C, of which C and every other node are cut off from A and B.

1. Power fails at time t. B and C restart, and A stays down. The cell must serve, because a minority never stops a cell.
2. B's disk is snapshotted at t. A and B acknowledge a write, as they must for the same reason. Power fails, B is reverted, B and C
   restart, and A stays down.

Every running node has the same state in both runs, so the cell serves in the second, without the write. A witness that records each
write which C lacks would tell them apart only if the acknowledgement waited for it, and then A and B could not serve alone.

A snapshot with memory is the same: a process that was reverted to t equals one that was paused since t, and the paused one must confirm
reads with C. Only a third node in every read could tell them apart. A reachable witness still ends either state at the next report.

### What that proof does not cover

It needs a run in which no node outside the cell both learns of the write and answers at the restart. That holds if they are cut off during the
write, or are down afterwards, as all of them may be in a region of three data nodes. If one of them runs at both times, the generation refutes any
snapshot that is about 2 s older than B's stop. For a younger one there is no proof, because a witness could have recorded the write.
[witnessed-marks](witnessed-marks.md) shortens that interval to about 30 ms, and shows why it cannot reach 0.

## Tests

`TestCopyOfTheSameGenerationWaitsForASilentReplica` and `TestCopyKeepsItsVoteFloorWhenTheReplicaWithTheWriteStopsAgain`.
`TestReplicaWhoseFilesWereOverwrittenWaitsForASilentReplica` runs `cp -a` on real processes.
`TestRollbackInPlaceWhileTheOtherReplicaWithTheWriteIsDown` is the expected failure for the second run above.
`TestRevertOfARunningProcessWhileTheOtherReplicaWithTheWriteIsDown` is that for a snapshot with memory. A test cannot copy a process, so it
withholds the entry from B and sends B's acknowledgement itself. The write is lost although a reachable witness has B's mark.
