// Package callpb defines the messages between the Go client and a node.
package callpb

import "time"

// Protocol identifies the transport streams that carry Call and Reply.
const Protocol = "calls"

// MaxCallSize bounds the encoded size of a Call, and so the memory that decoding
// it takes. It fits a PutVersion with 10,000 parts whose fields all have their largest size.
const MaxCallSize = 15 << 20

// PassedDeadline is the Call.commit_deadline of a mutation whose span time the
// client does not know yet. The cell refuses it, and reports the time.
const PassedDeadline = 1

// MaxFollowerReadCount is the limit of Call.follower_read_count.
const MaxFollowerReadCount = 32

// MaxProbeHoldDuration limits the delay of a probe whose answer would reveal no leader.
const MaxProbeHoldDuration = 3 * time.Second
