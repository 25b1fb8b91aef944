# A follower relayed its calls into a congested follower

**Found by** an independent tester of the fixes. It is a regression of [relays](congested-follower-election.md).

**Symptom.** A client sent 500 PUTs/s of 2 KB through follower A, while follower B received at most 3 Mbit/s. After one pause of the leader of 0.45 s, about
4,200 of 10,000 PUTs failed. With B's outbound link limited, B reported the healthy leader and caused an election.

**Cause.** One slow ping committed A to the relay for 10 s. Nothing measured the route to the relay, and B took any relayed call as proof of a backlog at A.

**Failed attempt.** A relayed only while its direct ping was unanswered. Three real nodes in network namespaces had that load for 14 s, and the leader paused
for 0.45 s. `tc tbf` limited the leader, A or B to 3 Mbit/s, inbound or outbound, with a queue of 50 ms or 2 s, for a direct or a forwarded client: 24 cases, one run each.

| Limited link | Without relays (before; undone) | Attempt |
|---|---|---|
| B's, or A's with a direct client | None failed; slowest 0.46 s | None failed; slowest 0.55 s |
| The leader's | None failed; slowest 3.8 s; 4.5 s | None failed; slowest 3.6 s |
| A's, with a forwarded client, whose only route lacks the bandwidth | 6,024 to 6,266 of 7,000 failed; a transfer in 5 of 8 runs | 4,438 to 6,066 failed; no transfer |
| B's inbound at 400 kbit/s with a queue of 50 ms, a pause of 0.55 s and a forwarded client; 14 runs of each build | Slowest 0.56 s | Slowest 0.9 to 2.8 s in 5 runs |

One more batch of the last row failed every call after the pause, in all 12 concurrent runs and with all three builds. Its logs were not kept. It did not
repeat in 24 runs, nor with a pause of 0.8 s, and is not counted.

The attempt is thus worse than no relay: calls that have entered the congested link cannot be recalled, and their number grows with the call rate. Avoiding that
needs a measurement of the relay's bandwidth, or a second copy of each call.

**Fix.** Relays are removed. The old bug is one needless election, which is better than delaying or failing calls whose own route is healthy.

**Cost.** The known issue `congested-follower-election` is open again.

**Tests.** `TestCongestedFollowerFailsNoForwardedCallAfterABriefDelayOfTheLeader` failed 755 of 1,200 PUTs with relays. `TestUnusableRelayFailsNoCall` is removed with them.
