# A duplicate took the name of a restarting node

**Cases:** `replaced-machine-returns`, `empty-duplicates-power-loss`, `empty-duplicate-pause`.

An independent tester of node identity found three failures with one cause.

| Trigger | Result |
|---|---|
| Empty processes with the names of three nodes keep trying to join, and the control nodes start first after a power loss | 4 of 8 cells stayed down. The real nodes were advised to empty their directories |
| A replaced machine runs again, and starts before its successor after a power loss | 4 of 8 cells stayed down |
| An empty process registers while the real node is paused | The real node kept voting outside the map. Its cells never became healthy, and maintenance was refused |

## Cause

Whichever process answered at the known address kept the name, whatever it stored. A rejected process retried without end, so it won at the
next outage of the node. A leader repaired only silent members.

## Fix

Exclusion is needed only between copies of one directory, which share replica IDs. Two different directories share none.

- A second process with another directory is accepted while it holds a voter that the running one lacks.
- The control cell publishes the process with more such voters.
- A leader moves a member whose process is not the published one. The winner's count only grows, so the result is stable.
- A process that was rejected beside the running node stays rejected until that node has been silent for 10 minutes, or until it is restarted.
  Otherwise a rolling restart would move a region's data onto stray processes.

Remembering rejections alone was not enough, because a power loss erases that memory. Choosing one winner alone was not enough either: after
a partial rebuild, each process has voters that some cell needs.

## Cost

A successor that was started before its predecessor stopped needs a restart, or 10 minutes. A machine that returns early in its rebuild
regains its name. While a member's address differs from the map, its leader makes one more probe every 0.5 s.

## Tests

`TestNodeRegainsItsNameFromAnEmptyDuplicate`, `TestCellsReuniteTheVotersOfTwoProcessesWithOneName`,
`TestCellMovesAnActiveVoterToTheProcessInTheRoutingMap` and `TestRejectedProcessReplacesAStoppedNodeOnlyAfterItsOwnRestart`.
