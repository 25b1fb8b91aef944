# The only copy of a lost relocation was called unreferenced

**Case:** `relocated-copy-freed`.

**Found by** a review of the manual's and the journal's caveats.

**Symptom.** A recovery with `--accept-freed-locations` lost an `UpdateObjectLocation` whose former location was freed.
`ResolveLocation` then answered `UNREFERENCED` for the copy.

**Cause.** Only a rule in the manual made the caller repeat the call first.

**Fix.** A recovery or region restore that needed that flag marks its spans, and moves and merges keep the mark. A write
of another history then stays `PENDING` while its key exists. Repeating the relocation repairs the version.

**Options.** Holding every lost write would leak new keys too, which no relocation can have copied. A field for the
former location in the request would again depend on the caller. `--accept-unverified-locations` states that nothing was
freed, and sets no mark.

**Cost.** After such a recovery, the bytes of a lost overwrite stay until the key is deleted: the index cannot tell it
from a relocation. A leader of the previous release drops the mark.

**Test.** `TestOnlyCopyOfALostRelocationIsNeverUnreferenced`.
