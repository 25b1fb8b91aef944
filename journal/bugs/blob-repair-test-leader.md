# A test of backup repairs assumed one leader

At a load average near 100 on 32 cores, `TestLeaderRepairsEachKindOfBlob` timed out in 3 of 18 cases, while it waited
for the upload of a damaged table under its old name. With nine regions on one core, three cases did so again. In the
log that was read, the balancer had transferred the leadership just before. The new leader has other tables, so it took
a new snapshot and reported the earlier one as damaged, as the manual says. The test was wrong to assume one leader. It
now pauses the balancer, with the same assertions, and passed 54 of 54 cases on one core.
