# A trial of the manual by a new operator

## Problem

The manual had just been restructured, and only its authors had followed it. A model without knowledge of the project
followed it at 8a815971, without opening Go files, tests or this journal. It read the protobuf files, to which the API page
refers.

## Method

Twelve processes on loopback addresses, with mutual TLS, three zones, 8 cells and a `file://` backup, all on a tmpfs.
Nodes were lost by SIGKILL and the deletion of their data directories. After each recovery, the JSON listings of 24
buckets with 240 objects were compared with the earlier ones. No load ran during the losses, and each case ran once.

| Step | Result |
|---|---|
| Clone, `make dist`, and the gateway from the tarball alone | Worked |
| Deployment | Worked |
| Lost disk, node, rack, majority, cell, control cell, region, and content of a bucket | The same listings |
| Lost zone | The same listings, after one refusal |
| Lost cell without a backup | Only its two buckets were gone |
| The same while the store was absent, and then `bucket restore` | The bucket's 11 versions returned |
| Lost control cell and majority together | The same listings |
| Rolling upgrade from 6d4c551 that also added zones, with one writer | The same listings. 142 writes succeeded, and 2 failed because the script had not created their bucket yet |
| Object Lock, the change feed, and the gateway with awscli | Worked, once the buckets existed and the gateway had a certificate |
| Front-end recipes as JSON: labelled write, moving bytes, fetching garbage, name registry, usage, scan | Worked |

Not run: the systemd unit, an `s3://` store, rclone, archived replicas, damaged backups, the Go client's `FollowChanges`,
and the conditional `DeleteObjects` of the lifecycle recipe.

## Findings in the product

| Finding | Change |
|---|---|
| The printed command of `cell recover`, `cell restore` and `cell recreate` included the flag for unverified or freed locations | The plan names the flag below the command, like `--confirm-stopped` |
| `backup verify` exited 1 just after `garbage resume --confirm` in a restored region | The resume waits until the store has the new routing map |
| Without `--certs-dir`, a command printed only `error reading server preface: EOF`, and `init` repeated that for 5 minutes | The message names the flag |
| A garbage record had a bucket's name but no bucket ID, which its comment excluded | The comment is corrected |

The resume retires the source's backup, and the control cell uploads the map without that source about a second later.
In between, the store names a retired source, so the verification's answer was true of the store. The other option was to
ignore retirements by the verified region itself. That would relax a check for freed locations in order to hide a delay,
so the command waits instead. If the store lacks the map after 10 s, it exits 1 and says that the change is committed.
The extended test failed in 2 of 3 runs before the change.

## Findings in the manual

| Page | What stopped or misled the operator |
|---|---|
| Recovery, lost zone | `node remove --zone` was refused, because the new nodes had not joined yet |
| Recovery, lost node | The text implied a wait of one minute; the removal took 2 s. Removing two nodes after a zone asked for `--confirm-count`, which the page did not mention |
| Recovery, lost disk | `status` showed `replica_missing`, not `replica_rebuilding` |
| Recovery, lost majority | Step 2 ends with `Error: restore refused`, and the text did not call that normal |
| Recovery, lost control cell | No step removed the dead node, so the region stayed `DEGRADED` |
| Recovery, plans | "Incarnation", `--from` and `--min-backup-time` were not explained |
| Upgrades, changelog | Which command line drives the restart, where a node's version is shown, and how long the migration can take |
| Object Lock | The example used a bucket and an object that it had not created |
| S3 gateway | Nothing said how to reach a deployed region |

## Left as it is

- `status` calls a replica whose ID no node knows "replica 0".
- `maintenance end` prints `does not serve: its process has only just started` as progress, and then exits 0 without a
  closing line.
- Just after a zone was replaced by one of the same size, two cells shared two nodes instead of one. That had not changed
  about a minute later.
