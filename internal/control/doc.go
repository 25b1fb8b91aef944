// Package control implements the control cell: the region's list of nodes, its
// routing map and its running operations. No data call depends on it.
//
// The replicated state holds only intent, such as "these nodes are draining".
// Each cell is the authority on its own members, permits and spans. The leader
// works in rounds: it collects every node's report, confirms that it still
// leads, and lets each reconciler order the next step toward the intent. A
// reconciler keeps no progress of its own, so a new leader resumes any operation
// by running a round.
//
// The leader only schedules. Its parts share a region, which holds the intent and
// the latest observation, and each keeps the rest of its state to itself:
//
//	guard           majority checks and permits
//	nodeOperator    drains, removals and maintenance
//	replacer        replica copies for repairs, drains, hot cells and balance
//	mover           moves of spans between cells
//	resizer         additions and removals of cells
//	leaderBalancer  leadership transfers
//	bucketBalancer  moves out of overloaded cells
//
// Commands and rounds are serialized, and each sees reports that were collected
// after its predecessor ended. Two commands are therefore never checked against
// the same spare voter. Each cell repeats the check in its own log, which also
// covers a deposed or faulty leader.
package control
