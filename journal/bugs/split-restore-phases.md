# The restore of a split bucket removed new keys, or stopped halfway

**Found** by independent testers of restores: `split-restore-removes-new-key`, `split-restore-stops-halfway` and
`finished-split-restore-called-unfinished`.

| Result | Cause |
|---|---|
| A key that was written after the first restored key appeared was removed | Each partition compared the backup with its state at its own turn |
| The first partition was restored, and the second then refused for ever | It withheld its garbage only during its own check, and again after the first partition's download |
| `backup disable` called a finished restore unfinished | The last step left the hold in the store until the next snapshot |

**Fix.** The bucket's shared state has three phases. A **reservation** follows the first partition's plan, and holds all
partitions before the others are checked. A failure before the first step ends it. A partition that adopts the first step
opens a view, its **baseline**, before it answers, and later compares the backup with that. After an election, a move or 30
minutes, it reads the same state from the backup, as an unsplit bucket does. The last step releases the store's hold.

| Option | Why not |
|---|---|
| A baseline sequence instead of a view | It shows later versions, but not later deletions, tags or locks |
| Always read the baseline from the backup | It doubles the download, and fails while that cell's uploads do |
| Reserve with the restore's own record | A refused restore would replace the record of an unfinished one, and end its report |
| Let the reservation expire | No timeout suits both a failed node and the checks of 1,000 partitions |

A wrong guess: the directing node first tried to end the reservation after every failure. That delayed its shutdown by up to
15 s also for an unsplit bucket, which three simulations showed. It now does so only for a split one.

A regression, found by an independent tester of this change as `failed-restore-hides-settings`: with a later partition down, the
command retried the reservation's publication for many minutes, and the unpublished revision made the bucket's settings
unreadable until that cell returned. The first partition now reaches all others before it reserves, and fails after 15 s. A cell
can also fail during the checks, so no call waits for a revision that changes only the phase of a restore.

**Cost.** One more publication per restore. A baseline keeps the store's files for up to 30 minutes. If the directing node
fails during the checks, the reservation stays, and `status` prints the command that ends it. The phases need protocol
version 6 in the partition's cell; before that, it behaves as in version 5.

**Tests:** `split_restore_phases_test.go` in the simulation, and `TestReservationHoldsEveryPartitionUntilARefusalEndsIt`.
