# A client reads and writes in the remains of an earlier region

**Case:** `stale-region-chosen`. **Found by** an [independent test](../zone-disk-region-tests.md). With two stale and three paused endpoints, no cached
map and no pinned region, 4 of 4 `object get` returned the earlier region's object.

**Cause.** Without a majority of the endpoints, the [search](../region-choice.md) takes the only region that answers.

**No rule on these answers serves both cases.** Let two of five endpoints answer for region X, and the others be silent. In one history those are nodes of X, and in the other
of the intended region Y, which has X's addresses. The client receives the same messages in both. It must either refuse the survivors of X, against P7, or follow the remains of X.

**The attempt that failed** is commit 9135fc4d. A client without a pin or a cached map refused a region of which under half answered, counting its endpoints and up to 64 nodes
of its map, and named `--region-id`. That ended the reported case on real processes. It was undone, because it caused more than it cured:

- `cellindex verify` did not start, because its client that reaches one node was refused.
- An independent tester found that commands such as `node remove`, `automation pause` and `maintenance` use a client too, and were refused while most nodes were down.
- The same tester found that an endpoint which is spelled unlike its address in the map counted twice, and a retired one as dead. A client was refused with 4 or even 6 of 6 nodes up.

It also weakened P7, so that `TestLostPartitionFailsOnlyItsOwnKeys` needed a pinned region. And it only narrowed the bug: an earlier region on half of its nodes was still followed.

| Option | Decision |
|---|---|
| Always require a majority of the endpoints | Not built. One dead endpoint of two would stop every new client |
| Certificates that name the region | Not built. It is `--region-id` in another file: a restore draws a new ID, so every front end would need a new certificate before it could start, and one that has not received it would still follow the earlier region. An authority per region already gives that protection |
| Order the regions by their creation time | Not built. It needs a clock and a field in the map, and gives nothing while the two have not met |
| Refuse a region of which any address is foreign | One reused address would stop a client with one dead endpoint of two |

**Fix.** The two histories differ in what the stale nodes have seen. Their gossip calls the addresses of their map every second, and a node of the other region refuses it.
After such a refusal a node asks for that region's ID, stores it in `foreign-nodes`, and sends the list with its map. The search counts a silent endpoint for the region that was
seen there last, so the usual rule for disagreeing endpoints refuses, and names `--region-id`. A node asks each such address again every second. The entry ends when a node of the own region answers, or the address
leaves the map. A region that has never met a foreign node at one of the client's endpoints behaves as before, so the starts that the first attempt broke still work.

**Two bugs of the first version,** which an independent tester of this fix found:

- Only gossip ended an entry, so it stayed on a node that no longer called that address. During the returned node's maintenance, 24 of 24 commands with two endpoints were refused.
- An endpoint that was spelled as a host name, or regions that had met at no endpoint, still gave the stale region. Once a foreign node is known, a silent endpoint that the map lacks now counts for it too.

**Cost.** One request per second for each foreign address, and one small file. A client of a region with a known foreign node at a silent endpoint needs a majority, a cached map or a pin.

**What remains, and why no fix exists.** Let no node of X have exchanged a message with a node of Y, as when X's remains start only after Y has become silent. Then the client, X's nodes and
their disks are the same as in the history in which Y was never created. There the client must use X, by P7. Only an input that differs can separate the two, and the client's configuration
is the only one left: a pin, a cached map or another authority. A backup store that both regions use does not help, since a restore for a drill leaves the original as the intended region.

**Tests.** `TestSilentEndpointCountsForTheRegionThatWasLastSeenThere` runs both regions as processes, and restarts the stale nodes. With the list ignored by the search, `bucket list` printed
the earlier region's bucket and exited 0. `TestOnlyRegionThatAnswersIsChosenUnlessAnotherIsPinned` is the expected failure for regions that have not met.
