# Bounding operator commands

**Problem.** Two operators could reserve one rack, and the first to finish released it for both. `cell add --count 6000`
left 34 of 3,318 cells serving. Removing 5 of 6 cells was accepted as healthy. `CELLINDEX_DRY_RUN` turned a reservation into nothing.

| Decision | Rejected | Why |
|---|---|---|
| A node has one maintenance | A reference count | `maintenance end` names nodes, so a repeated one would release the other operator's count |
| `maintenance end` releases first, and then fails for a node that does not serve | Keeping the reservation | The node's repair would wait 30 minutes instead of one |
| A flag is no setting unless listed, and a variable for any other is an error | A list of dangerous flags; ignoring the variable | The list had missed three. An ignored `CELLINDEX_DRY_RUN` makes `node remove` real |
| Spellings of a rack are one failure domain | Refusing the second spelling | Existing regions have both, and must be repaired |
| 96 MiB and 1/48 core per replica, without the largest rack | One fixed number per node | It would be wrong for either 1 or 32 cores. The values are chosen to admit 25 replicas per core with slack; no node was measured at the limit |
| The confirmed count is the hour's total | The count of the request | A loop could pass `--confirm-count 1` for ever |
| Isolation is lost relative to the region before it shrank | An absolute threshold | Every region of three nodes would be degraded |

## Each input when wrong by 1,000 times, repeated, or applied everywhere

| Input | Finding | Now |
|---|---|---|
| `--advertise` wrong on every node | Registration replaced every address in the map | The control cell calls the address first |
| `--snapshot-rate 128`, `--scrub-interval 24ms` | No repair would end; scrubs would never pause | Refused below 1 KiB/s and 1 s |
| `--disk-reserve 8TiB` in a rollout | Full voters counted as available | The first wave fails, and the guard refuses the next |
| `automation repair-delay 1000h` | Disabled repair unnoticed | At most 24 h |
| `automation cell-limits --records 100` | Buckets moved between cells that were all above it | A destination must be within its limits |
| `bucket move` in a loop | Unbounded | One move per node, and at least 32 |
| A maintenance ID used again after its end | Succeeded and reserved nothing | An error |
| `node remove` twice, then `--cancel` | Released both | Refused; each is canceled by ID |
| Repair after many losses | Piled every replica on the survivors | Stops at each node's replica limit |
| `maintenance plan` | The canary could be a control-only node | The node with the most data replicas |
| `--rack` changed everywhere, `repair-delay 1s`, `control recover` repeated, commands in a loop | Bounded by the registration check, the copy budget, the majority check and the leader's queue | Unchanged |

## Ending a maintenance without its ID

`maintenance end` without `--id` released another operator's named reservation, and the guard then approved a second rack. Requiring an ID always would break
every script that uses none, so only a reservation with a generated ID can end without one. The server recognizes such an ID by its form. A field in the
operation was rejected: earlier commands do not send it, and `control recover` rebuilds a reservation from its ID and nodes alone.
