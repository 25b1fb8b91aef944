# Local regions failed on a large disk with a few GiB left

**Found by** CI. Its disk of 252 GiB had 5 to 6 GiB left, because a Go build cache of 72 GiB had been left on it. 30 tests of `test/backup` failed with
`has too little space to read the backup: 5.9 GiB are left, expected at least 6.3 GiB`, and nodes logged `disk is full`.

**Cause.** A node's default reserve is 2% of its disk, up to 8 GiB, which suits a disk that the node has to itself. `cellindex dev`, `verify` and the tests run on a disk that other
programs fill, and need a few hundred MiB. So a laptop with 7 GiB left of 500 could not run a region.

**Fix.** The nodes of a local region get `--disk-reserve 256MiB`. `--node-flag` still overrides it.

**Test.** `TestNodesOfALocalRegionReserveAFixedSize` in `test/faults`. Without the fix, a node reports 2% of the disk, and at least 512 MiB.
