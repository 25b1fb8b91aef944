# A destination kept a canceled move for good

**Case:** `orphaned-incoming-move`.

An independent tester of the control plane stopped a destination, canceled its move and removed the source. The destination
then blocked its own removal and every move of that bucket.

**Cause.** Only the source could end an incoming move.

**Fix.** The destination also discards the move if its routing map lacks the source, and gives the span to other cells at the
move's epoch or later. The epoch excludes a map from before the source was added. A source that has handed the span off keeps the
move until the activation, and cannot be removed before that.

Making the removal wait for the destination would let one lost cell block the removal of others, and would not end the moves
that are orphaned already.

**Cost.** None.

**Test.** `TestDestinationDiscardsTheMoveOfARemovedSource`.
