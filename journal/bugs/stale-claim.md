# A delayed or repeated command changed a role that it had not read

**Found** by independent testers of replication and of the clients, who paused and repeated `bucket replicate`.

| Case | Result |
|---|---|
| A paused `--overwrite` continued after a cutover | It demoted the new owner, and deleted its writes |
| A second command had read the first one's earliest checkpoint | It took the copy for users' data, promoted it, and exited 3 |
| A cutover from A to B was repeated after one from B to C | B became an owner beside C |
| It was repeated after the destination's deletion | It exited 3, and left an empty owner |
| It was repeated after a recovery of the destination to its creation, or of one empty partition | It exited 0 without the versions |
| A follower took over during a cutover's copy | The cutover took the standby back |

**Cause.** A claim compared only the writer ID, which is 0 in every owner and stays with later checkpoints. A demoted source
counted as the latest copy for ever. The destination was created before the last check.

**Fix. Invariant: a claim fails unless the destination has the revision that the attempt's checks have read** (`if_revision`).
So does the demotion of the source. All checks precede the first mutation, and the command exits 3 only if no mutation
can have applied. The demoted source records the destination's bucket ID, histories and demotion count, which a repeated
cutover compares. Two opposite `--overwrite` commands could demote both buckets, so the later one returns its destination.

| Option | Why not |
|---|---|
| Replace `if_writer_id` | A lost demotion changes the role without a revision. A running follower changes the revision every 2 s, so `bucket promote` and `delete-standby` would fail beside it |
| Record a handover for every empty destination | It fills the list of 256, after which each recovery stops the whole account |
| The index's existing `checkRevision` | Tried: it compares the revision of the documents, so every claim failed |

**Cost.** A takeover is repeated if the running command stores a checkpoint between its read and its claim.

**Tests.** Those of `replication_pause_test.go` pause a command after each of its calls in turn. `replication_refusal_test.go`
has the repetitions, and `TestRandomCutovers` interleaves everything. That failed on the previous release in 11 of 12 seeds:
9 at exit code 3 after a change, one with a lost write, and one with a freed location that the owner referenced.
