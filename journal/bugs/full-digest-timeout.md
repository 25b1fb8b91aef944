# A move that repeated its last digest

**Found by** an independent tester of the core.

**Symptom.** A move of 260,000 objects of 19 KB to a busy cell began again every 15 s with "the destination did not respond for 5s".

**Cause.** A copy of at most 262,144 keys ends with a digest of the whole span, here 5 GB. The destination sent keepalives only while it
staged a table.

**Fix.** It also sends one in each second in which a digest has read a key. A limit in bytes would fail again on a slower disk, and
unconditional keepalives would hide a hung one.

**Cost.** One atomic addition per key. Earlier sources already skip keepalives.

**Test.** `TestReceiverSendsKeepalivesOnlyWhileADigestAdvances`.
