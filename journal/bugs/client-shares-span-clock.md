# A client used one clock for two spans

An independent tester of clients moved a bucket away during an outage, and back, while a gateway made no call to it.
Afterwards 28% of its PUTs failed with `DEADLINE_PASSED`.

**Cause.** The moves gave the bucket a span with another time. The client's route still covered both spans, and it asked
for a span only on a retry, so each reply overwrote the offset of the other.

**Fix.** A reply with another clock marks the route. Each call on a marked route asks for its span, which replaces that
part of the route. `CommitDeadline` repeats its read if its route is marked.

**Cost.** One reply with a span per route after each change of leader.

**Test.** `TestClient_SeparatesTheClocksOfASplitSpan`.
