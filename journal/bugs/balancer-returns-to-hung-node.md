# The balancer returned leaders to a node that accepted no connection

**Found by** an independent tester of availability (`balancer-returns-to-hung-node`).

**Symptom.** A node kept its connections but served no new one. Its leaders left, and the balancer returned them about every 33 s. Each return stalled PUTs
for 3 s, and failed 17 or 18 with a timeout of 2.5 s.

**Cause.** The node still reported over the control leader's open connection, and declined the leadership for only 30 s.

**Fix.** Before the first transfer to a node that has declined, the balancer opens a new connection to it. Silence counts as a refusal, with its backoff.
The reproduction and its control pass.

| Rejected | Reason |
|---|---|
| A backoff after each departure | The stall would still recur, every 5 minutes at best |
| Probe before every transfer | A handshake per transfer, and a fault of the probe would stop all balancing |

**Cost.** Such a probe delays one round of the control cell by up to 1 s, at most every 20 s per node.

**Limit.** A new control leader does not know of a decline that has ended, so it can return one round of leaders. An evacuation does not probe.

**Test.** `TestBalancerReturnsLeadersOnlyToANodeThatAcceptsConnections` failed without the fix. It also checks that leaders return after the fault.
