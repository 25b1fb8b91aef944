# A clone of a stopped region made its original suspect

**Case:** `clone-of-stopped-region`.

An independent tester of node identity stopped a region, started copies of its directories at other addresses, and then started the original nodes
1.5 s apart. Seven of nine originals marked their replicas suspect, and most cells stayed down after the copies had stopped.

## Cause

The first originals took the copies of those that had not started yet for moved nodes: the known address was silent, and each copy had every
witnessed generation. The copies then advanced their generations, which refuted their originals.

## Fix

A node announces that its replicas run on [copied files](copied-files.md). A peer accepts it at a new address only in one of three cases:

- The peer's process has heard from the original, so that node stopped alone.
- The peer itself started on copied files at a new address, so the whole region has moved.
- The peer has run for 10 minutes, and the original is still silent.

A copy that advertises its original's address is called back, and must be the process that answers there.

Refusing every copy at a new address was rejected, because copying a directory is a legal way to move a node.

## Cost and limits

A node that moves on a copy waits up to 10 minutes if the control leader and one of its witnesses have restarted since it stopped. A clone still
replaces an original that stays down for longer, because nothing tells that from a move. A copy of a whole disk without a serial number is not recognized.

## Tests

`TestStartingRegionAcceptsNoCopyOfANodeThatHasNotStarted`. `TestNodesMoveToNewAddressesOnCopiesOfTheirFiles` covers the legal moves.
