# A former witness counts as evidence

**Found by** an independent tester of backups (`former-witness-counts`), in 4 of 4 runs. It is open, under `store-rollback`.

**Symptom.** Witnesses A were replaced by B, and kept running. With the control cell down, a location was freed. The cell was lost, B stopped, and the store was
rolled back. Then more nodes joined, or B were removed. `cell restore` needed no flag, and returned the freed location.

**Cause.** The latest record that answers is A's, which names A as the witnesses. Nothing in it shows that B existed.

**No fix was built.** The options:

| Option | Gap |
|---|---|
| The leader also reports to the previous witnesses | A new leader does not know them, and a leader of the previous release reports nothing |
| A former witness stores its successors when its map changes | It must be running then. Removed successors would block every later restore, unless a report replaces them |
| Count only a record that reaches the store's end | It misses a rollback to the time of A's record |

Each of the two earlier rules on predecessors caused false refusals that only an independent tester found.

**Test.** `TestKnownIssueFormerWitnessesHideTheirSilentSuccessors` checks the decision for those records.
