# Calls that the client completes across the partitions of a bucket.

ListingPassesOverAFailedPartition:
  package: client
  original: 'if nextKey <= key { return key, true }'
  replacement: 'if nextKey <= key { return probeKeys[min(index+1, len(probeKeys)-1)], true }'
  tests: TestPartitions_LostCellFailsOnlyTheCallsThatReachIt

ListingReturnsAnEmptyPartition:
  package: client
  original: 'if page.isEmpty && *page.nextPartitionKey != "" {'
  replacement: 'if false {'
  tests: TestPartitions_ListingPassesOverEmptyPartitions

StartReturnsOnePartitionsAnswer:
  package: client
  original: 'started.isAsynchronous = true'
  replacement: ''
  tests: TestPartitions_ListingPassesOverEmptyPartitions

UsageAddsOverlappingPartitions:
  package: client
  original: 'usagesByStart[usage.GetPartition().GetStart()] = usage'
  replacement: 'usagesByStart[keys[min(len(usagesByStart), len(keys))-1]] = usage'
  tests: TestPartitions_UsageCountsEachKeyOnceAcrossAMerge

DeletionPartsHaveTheirOwnRequestIDs:
  package: client
  original: 'started.generatedID, started.isCharged = d.first.generatedID, part.isCharged'
  replacement: 'started.isCharged = part.isCharged'
  tests: TestPartitions_DeletionAppliesEachEntryOnceAndKeepsTheOrder

DeletionIgnoresTheCoveredKeys:
  package: client
  original: 'case covered != nil:'
  replacement: 'case false:'
  tests: TestPartitions_DeletionAppliesEachEntryOnceAndKeepsTheOrder

DeletionPartHasNoRange:
  package: client
  original: 'message.DeletionKeys = c.deletionKeys'
  replacement: ''
  tests: TestPartitions_EachPartOfADeletionNamesItsKeys

DividedDeletionChoosesNewDeadlines:
  package: client
  original: 'started.mayCommit, started.commitDeadline = true, part.commitDeadline'
  replacement: ''
  tests: TestPartitions_DividedDeletionKeepsTheDeadlineOfAnUnansweredAttempt
