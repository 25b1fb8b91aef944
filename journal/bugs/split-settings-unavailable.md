# The settings of a split bucket needed one link, fast commits and a pause between changes

**Cases:** `split-settings-broken-link`, `split-settings-concurrent-changes`, and an exchange of over 5 s.

**Found by** an independent tester of recorded histories.

| Symptom | Cause | Fix |
|---|---|---|
| With the link between two leaders broken, no change finished | An exchange went only to the leader | A follower forwards it once |
| At 125 changes per second, `GetBucket` timed out | A read was refused while any change was unpublished | It waits for the next publication, and is answered from the state that this has spread |
| With a round trip and a commit of over 5 s, no change finished | Each attempt needed another commit within 5 s | An exchange that changes nothing commits nothing, and has 15 s. The timeout of a closing doubles from 5 to 15 s after a failure |
| A round, and a goroutine for each call, outlasted the calls | They had the context of the term | Calls are callbacks that leave at their timeout. A round without waiters is canceled. The maintenance then finishes a change that has begun |

Imports, restores and the maintenance now join the same rounds, so a bucket has at most one publication, one description and one
closing. A leader has at most 4 MiB of adopted states in flight. Later partitions return their configuration only if it is newer.

| Option | Why not |
|---|---|
| Answer a read at once, with the last published state | A read with a `key` can already have shown the newer one |
| Evaluate the read first, and withhold its response | 4,096 waiting reads of a document would hold 1 GiB |
| Wait for a revision instead of a round | It saves up to one round, but a recovery can replace a state by one with a higher revision |
| Forward only after a failure | It saves a hop, and needs state in the sender. Older senders would not gain |
| 15 s for every closing | The closed partitions refuse writes for that long if another has just died |

A description without a commit needs a read barrier, which follows its view. It also succeeds while a move fences the partition.

**A regression of the first version.** An independent tester of this change sent 1,000 reads per second while a partition was down. They
waited for their timeouts, filled the client's window for the account, and 130 of 400 PUTs to an unsplit bucket failed. Now 16 reads of a
bucket may wait that long. The others wait only while a publication has succeeded within 250 ms, and are otherwise refused at once, as before.

The same load of `PutBucketVersioning` failed 275 such PUTs before this change, and 130 after it. Mutations of the whole bucket therefore have
that limit too, at 256. Beyond it they are refused before their commit, so that their retries cost no log entry. The test of both is
`TestFewCallsOnAWholeBucketWaitForALostPartition`. The limits are per bucket, so many split buckets with a lost partition can still fill a window.

**Cost.** While a partition is down, a call fails shortly before its own timeout instead of after 5 s, and a restore refuses after
15 to 30 s instead of 15 to 20. An exchange can take one more hop. The forwarding needs the new release on the followers.

**A changed test.** `TestChangeOfConfigurationIsAcknowledgedOnceEveryPartitionHasIt` now gives its three failing calls the default
timeout. They had none, and relied on the 5 s of a round. Its assertions are the same.

**Tests.** `internal/cell/shared_rounds_test.go`, `TestReadOfTheSettingsUsesAPublishedStateDuringOverlappingChanges`, and
`state_exchange_test.go` in the simulation.
