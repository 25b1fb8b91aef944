# An unreadable store passed for that of a promoted copy

**Found by** the developers, in a search for ignored errors.

**Symptom.** A retirement by the previous release named a backup whose store failed. A command of this release succeeded, and left that backup unretired.

**Cause.** Such a record can be [a promotion or a change of the URL](old-promotion-blocks-enable.md). `listSuccessorURLs` took any error for the answer that the
store has no backup of this region.

**Fix.** Only an empty listing or an absent directory is that answer. After another error the command is refused, and `--abandon-store` proceeds. An absent
directory cannot refuse: that is how the store of a copy on other machines looks, and it blocked the repair of the source before.

**Cost.** If the copy's bucket denies access to the source, one `backup enable` there needs `--abandon-store`, which does not change that bucket.

**Test.** `TestUnreadableStoreOfAnAmbiguousSuccessorBlocksAnUpdate` failed without the fix.
