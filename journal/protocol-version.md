# Using new log effects during a rolling upgrade

**Problem.** A replica stops at an effect that it does not know, so a leader must know that every member understands one.

| Option | Decision |
|---|---|
| Ask the members before each use, as moves did | Rejected: a dead member blocks the feature, and so a minority limits its cell |
| Store each peer's version on each node | Rejected: a new region knows nothing yet, and an older node can still join later and get a snapshot with new encodings |
| A version for the region, which an operator raises | Rejected: it needs the control cell, and one more step in every upgrade |
| A version in the cell's descriptor, which the leader raises and never lowers | Chosen |

The descriptor is replicated and already in memory, so the question costs one atomic load. The price is that a cell cannot return to an
earlier build once all its nodes have run the later one.
