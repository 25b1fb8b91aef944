# Bad sectors, panics and full disks

**A bad sector under a compaction.** Pebble retried the compaction forever. L0 grew to its limit, and `Apply` then waited inside Pebble, where nothing can
interrupt it: the follower stalled and `Node.Close` hung. Now any failed read of a table fails the store, and the replica with it at once. `Apply` does its own
waiting for compactions, which also ends the same hang on a disk that has room for flushes but not for compactions.

We did not treat `EIO` as corruption. A short failure of shared storage would then make every replica suspect for good. Quarantine restarts the replica, and
a real bad sector fails it six times, after which it is rebuilt.

**A panic on one of Pebble's goroutines.** Pebble 2.1.7 has no hook around them, and Go recovers only in a deferred call of the panicking goroutine. The store's file system
therefore recovers in the operations that Pebble calls, which covers our pacing, staging and checksums. A panic in Pebble's own code still ends the process.
Containing that needs a fork of Pebble or a process per replica.

**A full minority.** A cell refused new data while any voter was within its reserve, so one rack with a wrong `--disk-reserve` stopped all PUTs. It now
refuses only if its majority depends on a full voter. A voter that has been silent for less than 10 s still counts, so that a restart or an election refuses nothing.
We considered stopping a full follower to save its reserve, and did not: with a wrong flag that would cost every cell a healthy replica.
