# On a saturated client link, no write succeeded

**Found by** an independent tester of clients.

**How it showed.** A Go client offered 4,000 PUTs/s of 1 KB for 30 s over 20 Mbit/s, which carries about 2,100. None
succeeded from 15 to 30 s, and another account's 5 PUTs/s failed until 35 s after the load.

**Cause.** A stream queues up to 32 MiB, and the kernel and the routers more. An expired call freed its slot in the window,
but its bytes were still sent, so every later call expired behind them.

**Fix.** A session bounds the bytes of its mutations that have not reached the node, wherever they are. It learns of their
arrival from **markers**: pings behind a quarter of the window each, which a node answers when it reads them.

| Rule | Reason |
|---|---|
| The window is the recent arrival rate times a quarter of the call's timeout, at most 1.2 s, plus two round trips | A shorter queue would hide a slow connection from the [search for a better route](slow-leader-link.md), which needs 600 ms |
| It is at least 32 KiB, and each answer adds to the rate | A healthy link reaches any rate within a few round trips, and a sparse client sends one marker per 8 KiB |
| Further mutations wait in a second queue, by account | Reads pass them, and a flood delays only its own account |
| One that has waited fails with `OVERLOADED` if less than twice the age of the oldest marker remains | It would arrive late. After a pause of the leader that age is 0 again, so none fails. With a factor of 1.5, 105 of 4,000 calls expired on the link |
| Reads go to a follower while a marker is older than two delays of a hedge | Its connection has no writes ahead of them |
| Replies are no measure of arrival | A slow disk would fill the window |
| The window belongs to a session, and not to a stream | The session that gets the answers would take all of the room. Mutations through a proxy are not counted: their clients are sparse |

`TestClient_KeepsItsThroughputAndItsReadsOnASaturatedLink` offers 2 to 11 times the bandwidth, with timeouts of 1 to 20 s and
unbounded buffers. Over 80 of the 90 possible calls per second succeed, the rest get `OVERLOADED`, and no read and no write of
another account fails. A timeout must still cover 32 KiB per busy cell: 0.13 s each at 2 Mbit/s.

## An earlier attempt, which was undone

A session counted as congested once a reply took 1.2 s while its stream had over 128 KiB queued, and then kept all calls in
its one queue. The original load completed 31,770 PUTs from 15 to 30 s, but a second tester measured:

- A paused leader's full stream counted as a congestion, which also held the reads that followers would have answered.
  With 60 writes/s of 500 KB, 505 and 723 GETs of another account failed in six pauses. None failed before.
- At 2 Mbit/s, about half of the GETs failed with `OVERLOADED` in two of three runs.
- Writes still collapsed at 2 Mbit/s. The stream's 128 KiB and the kernel's send buffer took longer than the quarter of
  its timeout with which a call was still sent.
