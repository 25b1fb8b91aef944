# Independent tests of zones, slow disks, the choice of region and the upgrade floor

**Question.** Do these features keep their promises in combination? The tester, a model, wrote none of them.

**Method.** Unchanged programs ran as separate processes on 4 shared cores, at a load average of 50 to 1,800. Each zone was a
network namespace behind a router with nftables. Slow disks were ext4 loop devices with a blkio limit. An open-loop
client checked each read against the range of writes that it may return, and audited every key at the end. Its timeout was
5 s. In the zone runs, three of its four Go clients named a zone. Each row ran once, at 200 to 800 calls/s unless it says
otherwise, so none shows the behaviour at a third of the capacity.

## Bugs

| Find | How | Fix |
|---|---|---|
| Every node of a partitioned zone answered `/readyz` with 200, after 20 s without a leader | By reading: a node was "connected" if any witness answered, and it always has some in its own domain | Only a witness in another domain counts. The rounds repeat that one, because a rotation can stay in a lost zone for many rounds |
| After a power loss, 2 of 9 endpoints returned first with the disks of an earlier region. A router left its cached region, overwrote the cache, and came back only 10 s after the other seven | By reading: the third rule of the search ignored a cache whose nodes were silent | Without a majority of the endpoints, a region replaces the cached one only if most of its own addresses answer. A router checks every 10 s, not 60 |
| `maintenance begin node-1 --zone zone-a` exited 0 against 6d4c551, and reserved only node-1 | Each release's commands against the other's region | The command refuses `--zone` unless the map has zones, which implies upgraded nodes |

In the second case the stale nodes lacked witnesses and served nothing. Two of a region of three nodes do serve.

## Limits that stay

| Observation | Why it stays |
|---|---|
| With 2 stale and 3 paused endpoints and no cache, 4 of 4 `object get` returned the old region's object | A region that has lost most nodes looks the same. It is now an assumption in the guarantees |
| The only node of a third zone restarted in another zone. `maintenance end` exited 0, and one zone could then stop every cell | It is the only way back to two zones, and `status` shows the cost. The manual now says so |
| With syncs of about 1 s on every disk, a paused or killed leader failed 208 and 377 writes, over 5 to 6 s | An election and a write take several such syncs. With one voter of 6d4c551 it was 514 and 687, and 155 without any further fault |
| Moves wait while a zone is down | Every destination has a voter there. The manual now says so |

## No find

| Test | Result |
|---|---|
| Zones of 4, 4 and 2 nodes; five voters on 4, 3 and 2. A zone paused, cut off with and without the clients, and killed | 0 failed calls; slowest 1.5 s |
| The same regions, all processes killed and one zone kept down | Every cell served after 2.2 to 2.5 s |
| Upgrade from 6d4c551 in five waves that add zones; 11 of 13 cells had a majority in one zone | 0 of 17,200 failed. No such cell remained 2 s after the last wave |
| 18 zone faults during moves, drains and `cell add`, in three and four zones, with a repair delay of 5 s | 0 of 293,597 failed. No lost zone was rebuilt |
| `control recover`, `cell recover` and `cell restore` with a zone down, a restart of all, and the zone's return | The replicas spread again in 2.3 s. Only the run with a restore lost writes, as its plan had announced |
| Two zones gain a third; a zone is replaced; a drained node and a wiped node change zone | As documented |
| `verify --tls` with the zone faults, power losses, drains and moves, for 100 s | 146,478 calls, none failed, no violation |
| 120 shutdowns of two or three ext4 file systems without a journal flush, at 5,000 calls/s with 80% writes and random disk limits. 70 were after `Open` began to continue its last segment | No lost write, and no corrupt or suspect replica |
| A power loss at each file operation of overwrites and resets, with concurrent rotations and truncations | 400 seeds pass. Four of them are now a test |
| One disk of three hung or slow, in turn; all slow; slow and then dead | 0 failed, as with 6d4c551. A voter that has just left is chosen only after a stall of 1.9 s, but the followers commit meanwhile |
| The disk of the client's zone at 1, 20 and 100 writes/s | 0 failed; slowest 101 ms |
| No, one and two of three racks upgraded; each killed, paused and cut off, and one killed as another returns | 0 failed. Slowest 1.31, 1.37 and 0.93 s, so the version check adds no visible outage |
| Stale endpoints as a minority, in a tie, pinned and in `--join`; a dead control cell | As documented |
| Twice 20,000 random JSON calls, valid and invalid, to each release | Equal answers apart from IDs, times and zero enums. No `ResolveLocation` or `AcknowledgeGarbage` among them succeeded |

No program older than 6d4c551 was run. Its refusal was checked by reading only.

## Changed tests

The replacements in the work on the client, the floor, zones and disks are as strict as the originals, with two remarks.
The reference of `TestAppendMatchesProtoJSONForEveryResponse` had come to share `ExposeZeroEnums` with the code under
test, so the test now also decodes the result. `TestResultOfProtocolV3IsFoundAndMayShareAnyLocation` checks the flag that
prevents a release, where its predecessor checked the absence of garbage.

## Wrong guesses

- That a leader with a hung disk would fail writes until its transfer. Its followers commit without it.
- That a write of a killed process could reach a segment after the next process has continued it. Linux AIO completes before
  the process releases its lock. With io_uring this would need a new look.
