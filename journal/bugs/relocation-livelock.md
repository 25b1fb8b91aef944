# A change of only the storage class never ended for a late part

**Found by** an independent tester of the core. `UpdateObjectLocation` with equal locations, no part number and a part
beyond the 256th timed out, and committed about 800 empty entries. cc11d9b introduced it, and no release has it.

**Cause.** The call searches the parts in a `Lookahead`, which a later offer of `expected_location` outdates. The call
recorded its own offer before it used the search, so each search was outdated.

**Fix.** `Evaluate` records an offer only after it knows that it needs no further scan. An evaluation that asks for a
scan now has no effect at all, as its contract says.

**Test.** `TestRelocationToTheSameLocationNeedsOneLookahead` failed without it.
