# Failure domains.

ZonesAreNotProtected:
  package: internal/base/routing
  original: len(zones) >= MinDomainCount
  replacement: len(zones) < 0
  test_package: internal/control/placement
  tests: TestPlaceRegion_SpreadsOverZones

QuorumCountsRacksInsteadOfZones:
  package: internal/base/restartquorum
  original: topology.FindOuterDataLevel()
  replacement: routing.RackLevel
  tests: TestQuorumSurvivesAnyZoneButNotTwo

ZonesArePublishedBeforeEveryNodeHasOne:
  package: internal/control/placement
  original: len(listNodesWithoutZone(planner.listPlannedNodes())) == 0
  replacement: 'true'
  test_package: internal/control
  tests: TestRegionGetsZonesOnceEveryNodeHasOneAndThenSpreadsItsCells

ChangedLocationAddsToAMajority:
  package: internal/control/placement
  original: isMoved && count > limit
  replacement: isMoved && count > limit+3
  test_package: internal/control
  tests: TestChangedLocationIsAppliedOrReported

LostZoneIsRebuilt:
  package: internal/control
  original: '!d.isAwaitingZone(member.Node, repairDelay)'
  replacement: 'true'
  tests: TestLostZoneIsNotRebuiltElsewhere

LeaderAcceptsAMajorityInOneRack:
  package: internal/control/placement
  original: '&& count > GetMinoritySize(len(voters))'
  replacement: '&& count < 0'
  test_package: internal/node
  tests: TestLeaderChecksAReplacementAgainstTheRacksOfTheRoutingMap

InitAcceptsARegionWithoutWitnesses:
  package: internal/control/placement
  original: len(running)-len(waiting) < majority
  replacement: len(waiting) < 0
  test_package: internal/control/bootstrap
  tests: TestPlaceCellsRefusesARegionThatWouldRestartWithoutWitnesses
