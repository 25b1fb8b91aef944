# An evacuation ordered no transfer while the other voters declined

**Found by** the logs of [a rolling restart near capacity](../leader-return.md). SIGTERM then sent 4 or 5 leaders to one node.

**Cause.** A node declines every leadership while it has a hot replica, and near capacity all do. The control cell listed no candidate, so each leader chose for
itself when its node stopped, and all chose alike.

**Fix.** An evacuation without another candidate spreads the leaders over the nodes that decline, if they answer a new connection. A reserved leader accepts such a
successor. It was reproduced only with mock nodes and in a group of replicas, and not timed by itself.

**Tests.** `TestEvacuationSpreadsLeadersOverNodesThatAllDecline` and `TestLeaderThatIsAboutToStopTakesASuccessorThatDeclines` failed before.
