# Splitting the replica host by job

**Problem.** `replicahost.Host` had 77 methods in 25 files. It was the only implementation of `HostService`, so every new peer call became a
method of it, whether or not the call concerned a hosted replica. It also took the data cell's inspection as a hook, although it claims to know no state machine.

**Decision.** A job became a package if it has state of its own, or needs none of the host's.

| Package | Job |
|---|---|
| `replicadir` | A replica's manifest, log, store and storage ID; archives, which `cell export-archive` opens offline |
| `replicarecovery` | The four calls of the recovery commands. It has the inspection hook |
| `termstart` | Stores and publishes the starts of terms |
| `markwitness` | Both sides of the exchange of log marks |
| `liveness` | Whether other nodes run |
| `diskspace` | Free space and the write probe |

`Host` keeps 54 methods. A recovery needs the host's directory lock and replica states, so it gets a `LockedCell`, which exists only while that lock is held. The
node combines the parts into one `HostService` without a default implementation, so a missing method does not compile. The change adds about 320 lines: imports,
package comments, the wiring and a test of the boundaries.

**Not extracted.** Snapshots, scrubs, repairs, the restart gate and the monitor all read and change one run of a replica. A package for each would only export
that state. `Environment` still gives an application `ArchiveStore`, `ExportsEnded` and the two disk predicates. They are services of the host, which needs no
knowledge of the cell to provide them.
