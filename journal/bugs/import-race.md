# Mutations evaluated without an ingested table

**Case:** `import-race`.

**Found by** an independent tester of the request path, without any fault.

**Symptom.** Writers repeated a mutation for as long as it failed with `NO_SUCH_BUCKET`, while the bucket was imported. In 22 of 32
imports a PUT destroyed an imported version, an acknowledged DELETE was lost, or `if_none_match` overwrote an object.

**Cause.** The last entry of an import ingests tables and creates the bucket. The leader's overlay showed the bucket's record at once,
and the tables only after the store had applied them. Commands in the same entry, or pipelined behind it, saw an empty bucket.

**Fix.** One rule in the Raft driver, so it covers imports, moves and any later user of tables: an ingestion is the last command of its
entry, and nothing is evaluated until that entry is applied. The overlay already showed range deletions, and restores use plain writes.

| Option | Verdict |
|---|---|
| Create the bucket in a second entry | Rejected: it fixes one caller, and adds a state between the two entries |
| Read tables in the overlay | Rejected: a second implementation of the store's merge, for a window of one commit |
| **Wait for the entry** | Kept |

**Cost.** The cell's writes wait for one commit and one ingestion per import batch or table of a move. They already waited for the
ingestion, because entries are applied in order; they lose the overlap of their own replication with it.

**Test.** `TestCommandsAfterAnIngestionReadItsTable`.
