package cellindexv1

import "math"

// FirstHistoryID is the ResolveLocationRequest.history_id of a write whose own was 0. Unlike 0, it shows that the
// caller has not omitted the ID. It differs from that of every recovered history.
const FirstHistoryID uint64 = math.MaxUint64
