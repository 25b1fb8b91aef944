# A learner that was added during a promotion never caught up

**Found by** a developer, in about 1% of the runs of a new simulation of provisional backups. The wait that showed it was first dropped from that test as
unrelated, which was wrong. It is back.

**Symptom.** After a recovery, the cell stayed at two voters. Its second learner was `disconnected` for the 90 s of the wait, and the leader sent it no message.
By reading, 2a452cb has it, and a restart of the leader ends it.

**Cause.** A cell that only gains a voter has no `Replacement`, so nothing refused a second learner while the first was being promoted. `DiffMembers` returns no
change between two joint descriptors, so Raft's configuration never got that learner.

Wrong guesses: the archived replica on the same node had removed the new one's route, and the stream of the healed partition was dead.

**Fix.** No member is added or removed during a joint configuration (`CheckSuccessor`); the control cell repeats its order. Leaving one also adds every learner
again, for a descriptor that a leader of 2a452cb has committed. The simulation then passed 600 of 600 runs.

**Cost.** Such an order waits for the control cell's next round.

**Tests.** `TestVoterThatIsAddedDuringAPromotionIsPromoted` and `TestLeavingAJointConfigurationAddsTheLearnersThatItHasGained` failed 10 of 10 runs without
the fix.
