// Package callpb defines the messages between the Go client and a node.
package callpb

// Protocol identifies the transport streams that carry Call and Reply.
const Protocol = "calls"
