// Package bucketrestore gives a bucket the versions that it had at an earlier time.
//
// The bucket's leader finds the cell that owned it then, reads that state from the backup, and passes it
// to cell.Leader.Restorer. It also reports the restores that have stopped before their last step.
//
// A time is refused if:
//
//   - the backup of the cell that owned the bucket then has not passed it, or has a fork,
//   - it lies between a recovery of that cell and its next snapshot,
//   - the backup lacks the time of a later recovery, whose survivor had not reached it, or
//   - any later garbage of the bucket has been delivered.
//
// A time before a recovery needs the acceptance of freed locations if later garbage or the lost writes were
// released. It needs that of unverified locations if the recovery needed either acceptance, disputed or
// lost the bucket's span, or ran below protocol version 5.
//
// If the leader's clock has jumped across the time, the restore uses the moment at which the clock showed
// it, or else came closest to it. A time that the clock showed twice gives either state.
//
// One command restores at most once. A delayed request gets the result of its finished restore, and is
// refused after a later restore of the bucket, or after a minute without progress. Until a restore finishes,
// no cell expires its time. While the backup store has not recorded that, the cell expires nothing, and its
// outgoing moves wait.
package bucketrestore
