LegalHoldIsIgnored:
  package: internal/cell/index
  original: '} else if before.extended.GetLegalHold() {'
  replacement: '} else if false {'
  tests: TestNoPathRemovesAProtectedVersionOrFreesItsLocation

BypassOverridesCompliance:
  package: internal/cell/index
  original: '(retention.Mode == cellindexv1.ObjectRetention_GOVERNANCE && c.bypassesGovernance)'
  replacement: 'c.bypassesGovernance'
  tests: TestNoPathRemovesAProtectedVersionOrFreesItsLocation

GovernanceNeedsNoBypass:
  package: internal/cell/index
  original: 'ObjectRetention_GOVERNANCE && c.bypassesGovernance)'
  replacement: 'ObjectRetention_GOVERNANCE)'
  tests: TestBypassRemovesAVersionUnderGovernance

ModeChangesFreely:
  package: internal/cell/index
  original: 'next.GetMode() == previous.Mode && '
  replacement: ''
  tests: TestRetentionIsWeakenedOnlyAfterItsEndOrWithABypassOfGovernance

RetentionShortensFreely:
  package: internal/cell/index
  original: ' && next.GetRetainUntilMs() >= previous.RetainUntilMs'
  replacement: ''
  tests: TestRetentionIsWeakenedOnlyAfterItsEndOrWithABypassOfGovernance

UpperBoundEndsARetention:
  package: internal/cell/index
  original: 'now.LowerMs > retention.RetainUntilMs'
  replacement: 'now.UpperMs > retention.RetainUntilMs'
  tests: TestRetentionIsWeakenedOnlyAfterItsEndOrWithABypassOfGovernance

LowerBoundStartsADefault:
  package: internal/cell/index
  original: 'time.UnixMilli(now.UpperMs)'
  replacement: 'time.UnixMilli(now.LowerMs)'
  tests: TestDefaultRetentionIsStoredInEachNewVersion

DefaultReplacesOwnRetention:
  package: internal/cell/index
  original: 'if err != nil || decoded.extended.GetRetention() != nil {'
  replacement: 'if err != nil {'
  tests: TestDefaultRetentionIsStoredInEachNewVersion

RelocationFreesLockedBytes:
  package: internal/cell/index
  original: 'keepsContent := c.keepsContent()'
  replacement: 'keepsContent := c.keepsContent() || c.cause == causeRelocation'
  tests: TestNoPathRemovesAProtectedVersionOrFreesItsLocation

RestoreRemovesLockedVersions:
  package: internal/cell/index
  original: 'keepsContent := c.keepsContent()'
  replacement: 'keepsContent := c.keepsContent() || c.cause == causeRestore'
  tests: TestNoPathRemovesAProtectedVersionOrFreesItsLocation

RestoreDisablesObjectLock:
  package: internal/cell/index
  original: 'next.ObjectLock = stored.ObjectLock'
  replacement: '_ = stored'
  tests: TestNoPathRemovesAProtectedVersionOrFreesItsLocation

ImportSuspendsVersioning:
  package: internal/cell/index
  original: 'if next.ObjectLock.GetEnabled() { next.Versioning'
  replacement: 'if stored.ObjectLock == nil && next.ObjectLock.GetEnabled() { next.Versioning'
  tests: TestImportDisablesNeitherObjectLockNorVersioning

FlagIsNotStored:
  package: internal/cell/index
  original: 'flags&objectLockFlag != 0'
  replacement: 'false'
  tests: TestNoPathRemovesAProtectedVersionOrFreesItsLocation

ImportForgetsEarlierLocks:
  package: internal/cell/index
  original: 'd.readByte()&lockedVersionFlag != 0'
  replacement: 'd.readByte() > 255-1'
  tests: TestImportKeepsLocksAndNeedsTheirConfiguration

UnenforcedLockIsStored:
  package: internal/cell/index
  original: 'case hasLock(extended):'
  replacement: 'case false:'
  tests: TestLocksNeedABucketWithObjectLock

BatchWritesBeforeItNeedsClocks:
  package: internal/cell/index
  original: 'if b.hasObjectLock && mayPromote(request.Envelope()) {'
  replacement: 'if false {'
  tests: TestMutationThatNeedsTheClocksWritesNothingWithoutThem

LockBeforeTheUpgrade:
  package: internal/cell/index
  original: 'const objectLockProtocolVersion = peerpb.ProtocolV5'
  replacement: 'const objectLockProtocolVersion = peerpb.ProtocolV4'
  tests: TestObjectLockNeedsProtocolVersion5

FastestClockEndsARetention:
  package: internal/cell
  original: 'times[len(times)-majoritySize]'
  replacement: 'times[len(times)-1]'
  tests: TestOneWrongClockNeitherEndsNorShortensARetention
  test_package: internal/testing/simulation

SlowestClockStartsADefault:
  package: internal/cell
  original: 'times[majoritySize-1]'
  replacement: 'times[0]'
  tests: TestOneWrongClockNeitherEndsNorShortensARetention
  test_package: internal/testing/simulation

LeaderAnswersForEveryVoter:
  package: internal/node
  original: 'if member.Node == n.self.Name { return n.config.WallClock()'
  replacement: 'if true { return n.config.WallClock()'
  tests: TestLocksHoldUnderRandomFaultsWithOneClockAYearOff
  test_package: internal/testing/simulation

ClockOfARecoveredVoterSuffices:
  package: internal/cell
  original: 'max(voterCount, peerpb.MinVoterCount)/2'
  replacement: 'voterCount/2'
  tests: TestMajorityTimeNeedsAMajorityOfEachHalfAndTwoClocks

VerifyMissesAnIgnoredLock:
  package: internal/cell/index
  original: 'if err := checkLocks(key, changes, b.clocks); err != nil {'
  replacement: 'if err := checkLocks(key, nil, b.clocks); err != nil {'
  verify: --faults=move
  violation: object-lock

RecoveredStateClearsObjectLock:
  package: internal/cell/index
  original: 'isRejected := losesLock ||'
  replacement: 'isRejected := (losesLock && false) ||'
  tests: TestEmptyPartitionKeepsObjectLockThatANewerStateLacks

ReusedReadingRefusesAnEndedRetention:
  package: internal/cell
  original: 'return !m.hasOwnClockReading'
  replacement: 'return false'
  tests: TestRetentionEndsOnTimeAfterAnEarlierReadingOfTheClocks
  test_package: internal/testing/simulation

ExpiryRemovesLockedVersions:
  package: internal/cell/index
  original: 'if !removed.isLatest { return b.applyVersionChanges(key, removal)'
  replacement: 'if requested.expiry.GetIfNoncurrent() { removal.cause = causePromotion }; if !removed.isLatest { return b.applyVersionChanges(key, removal)'
  tests: TestLocksHoldUnderRandomFaultsWithOneClockAYearOff
  test_package: internal/testing/simulation
