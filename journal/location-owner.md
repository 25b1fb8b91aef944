# The data plane checks the generation and the owner of a location

**Case:** `reused-location`, and two defects that a reading of 6d4c551 found.

**Problem.** The manual contradicted itself. The guarantees forbade offering an acknowledged location again, while [a proof](bugs/location-evidence.md) relied on a data plane
that writes new bytes to a freed location. With such reuse an ordinary recovery frees live bytes: the survivor lacks an acknowledgement, and delivers the record again.
Delivery is at least once, so an unconditional free is never safe. The gateway also deleted a label after a successful write, so nothing freed the bytes of a write that a
recovery lost.

**Design.** A location never names other bytes, its label stays with the bytes, and a read or free with another generation or owner does nothing. A garbage record names its owner.

| Option | Decision |
|---|---|
| An index by location in the cell | Rejected: a second read per PUT, and it covers one cell |
| The bucket ID as the owner | Tried first, with only `key` added to the record. A read does not return the ID, and an import under the same name changes it. So the record has the account and the bucket too, from the bucket record that its check reads anyway |
| A hash of the owner in the location | Rejected for the gateway: it needs no label file, but an import under another name would have to rewrite every location |
| A directory of labels per bucket | Rejected: a rename would relabel a bucket at once, but an absent label could not be told from that of another owner, and older blobs have none |
| Free a labelled blob for a record without an owner | Rejected: that is missing evidence. A leader of 6d4c551 sends such records, and they wait for its upgrade |

**Lost writes.** The gateway stores one history ID per bucket name, and compares it in each collection. After a change it links the bucket's labels into the directory of unresolved
ones, under a name with the new ID. Without that suffix, a late success or answer from the old history could remove the link.

Freeing is irreversible, so three cases keep the bytes:

- A bucket that does not exist is skipped. Otherwise `cell recreate` would destroy every object of the cell an hour later, before the operator imports an export.
- `ResolveLocation` stays `PENDING` during an unfinished import. It answered `UNREFERENCED` for the keys that had not arrived.
- The label's own bucket ID is sent, never the present one. A gateway that is started against another region with the same bucket names then gets `NO_SUCH_BUCKET`.

**Other writes.** A copy and a part get new bytes and the label of the key that they write, and a completion keeps the key. A relocation has the same owner. Its copy can be the only one
after a recovery that accepted freed locations, so [it stays pending](bugs/relocated-copy-freed.md) until the call is repeated; the gateway never relocates. An import under another name changes the owner,
which `--relabel` records.

**Cost.** The gateway keeps a second file per blob, syncs one more directory per write, and reads the label for each blob that it opens. A PUT makes two calls to the index instead of three.
Each collection makes one call per bucket name. None of this was timed.

**Tests.** Against 6d4c551 and its gateway, the owner's download failed after another key's deletion (`TestLocationIsNeitherReadNorFreedThroughAnotherKey`), and the lost blobs stayed
(`TestRecoveryFreesOnlyTheBytesOfLostWrites`). The three tests of `internal/testing/simulation/data_plane_test.go` lose referenced bytes once the model's two checks are removed. One run of
`verify restores --duration 10s` freed 2,215 locations, 522 of them of writes that the cell restores had lost.
