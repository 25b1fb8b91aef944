# Two accounts held every export slot

**Found by** an independent tester of clients and access.

**Symptom.** Two accounts with unread exports kept a third waiting, silently.

**Cause.** Four slots, of which each account could hold three.

**Fix.** Eight slots, of which all further exports of accounts share two. The command says that it waits.

**Cost.** Up to eight exports, where it was four, hold a snapshot on one node. Six accounts can still make a seventh
wait; any finite number of snapshots has such a queue.

**Test.** `TestFewAccountsCannotHoldEveryExportSlot` failed without the fix.
