# Writes waited behind admission

**Problem.** Admission bounded the wait in its own queue. It then passed up to 4,096 writes per account to the leader's FIFO queue of
proposals, where they timed out (`write-queue-delay`; the first attempt is in [write-queue-expiry](bugs/write-queue-expiry.md)). Other
accounts' writes waited behind all of them.

## Options

| Option | Verdict |
|---|---|
| Count an account's uncommitted writes as its backlog | Not built. With syncs of 1 s, healthy writes are 2 s old. One refusal would lower the limit to 250 ms, and refuse nearly all |
| A window of active writes that follows the completion rate | Not built. It cannot tell a slow disk from a queue, and would shrink the window when throughput needs a larger one |
| **Limit the writes that await evaluation to two entries (384)** | Chosen. It needs no time constant, and leaves the pipeline of eight entries full |

Reads have their own fair queue, because they would otherwise wait behind the writes of their account when the gate is closed.
[Admission](admission.md) once merged the two to keep the mix of an overload. The client's window already keeps it.

## The time that a commit needs

A write must leave the queue early enough to commit. The test offers four times the capacity of a leader that evaluates 250 writes/s,
for 20 s, on the simulated clock with the real client.

| Estimate of the commit's delay | Succeeded | `OVERLOADED` | Timed out |
|---|---|---|---|
| The lower of two consecutive samples of any write, while 192 are active | 5,185 | 13,914 | 901 |
| **The same of writes that close the gate, scaled by the writes that await evaluation** | 5,862 to 5,874 | The rest | 0 |

The first was wrong because throttled clients send in bursts: a sample from a short queue was applied to a full one. The lower of two
samples keeps one stall from refusing the backlog that it has caused.

**Cost.** One more acquisition of the queue's mutex per write.
