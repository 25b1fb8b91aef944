# A short backlog fails the calls of a few clients

**Found by** the developers, in the timelines of [split-near-saturation](split-near-saturation.md).

**Symptom.** A busy cell falls about 1 s behind. The median call then takes 0.4 to 0.7 s, and yet hundreds of calls per second fail after waiting 2.5 s or more in their clients.

**Cause.** The cell's queue holds under a second of such a load. It then refuses calls, and the clients hold the rest. Each refusal halves a window, so the windows
of equal clients ended several halvings apart, and grew back by their square roots. A refused call also went to the end of its client's queue, and waited for that backlog again.

**Fix.** Both rules apply to an account whose first refusal met 64 calls in flight:

- Its window also grows by a fifth per round trip, for each second that its calls have waited in the client.
- A refused call that still has half of its timeout returns to the front of the queue.

## Options

A simulated cell of 4,000 calls/s, whose queue holds 0.8 s, with 24 clients at 97% of its capacity. One run each, and two of the last row.

| Variant | Failed calls after a backlog of 1.1 s | Of 1.8 s | Refusals in the flood of 100 accounts, limit 1,000 |
|---|---|---|---|
| Before | 537 | 3,778 | 836 to 947 |
| A full queue lowers the limit of the delay gradually | 931 | 3,405 | 879 |
| Doubling back to half of the window before a series of refusals | 1,204 | 3,184 | 926 |
| The growth by the square root, times the wait | 5 | 776 | 1,062 |
| The same, and a client that has waited halves less | 11 | 798 | 1,684 |
| Only the growth in proportion to the wait | 4 | 1,222 | 904 |
| Only the return to the front | 936 | 2,898 | 977 |
| Both, for every account | 0 | 1,207 | 1,062 |
| **Both, for busy accounts** | 0; 0 | 1,041; 1,429 | 822 to 932 |

A backlog of 1.8 s still fails calls: a client refuses new ones from a wait of 2.5 s, and the spread is wider than that margin.

**A mistake.** A call at the front first had the time of its return, which hid the backlog from that refusal. An existing test of the client showed it.

**Test.** `TestBacklogBeyondTheQueuesMemorySpreadsEvenlyOverTheClients` failed 5 of 5 runs before, and none of 104 after.
