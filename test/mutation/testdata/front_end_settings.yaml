RevisionConditionIsIgnored:
  package: internal/cell/index
  original: 'if expected == nil || *expected == r.documentRevision {'
  replacement: 'if true {'
  tests: TestDocumentsAreWrittenConditionally

RevisionIsNotStored:
  package: internal/cell/index
  original: 'r.documentRevision = d.readUnsigned()'
  replacement: 'd.readUnsigned()'
  tests: TestEveryReplyHasTheRevisionInEveryPartition

PromotedVersionIsExpired:
  package: internal/cell/index
  original: 'if conditions.GetIfNoncurrent() && target.isLatest {'
  replacement: 'if false {'
  tests: TestExpiryFailsAfterAnyChangeSinceItsListing

AttributeConditionIsIgnored:
  package: internal/cell/index
  original: 'if expected != nil && !bytes.Equal(next.extended'
  replacement: 'if false && !bytes.Equal(next.extended'
  tests: TestFrontEndAttributesAreUpdatedConditionally

ScanRepeatsASplitBucket:
  package: internal/cell/index
  original: 'err != nil || bucket.start != "" { return err } if recordCount++'
  replacement: 'err != nil { return err }; if recordCount++'
  tests: TestScanReturnsEachBucketOnce

UncountedVersionIsChangedInItsOwnClass:
  package: internal/cell/index
  original: 'return string(b.encodeEntryKey(key, target)) < cursor'
  replacement: 'return string(b.encodeEntryKey(key, target)) <= cursor'
  tests: TestClassesOfAnUpgradedBucketAreCountedDuringWrites

SplitKeepsTheClassRows:
  package: internal/cell/index
  original: lower.discardClassRows()
  replacement: ''
  tests: TestClassRowsAreCountedAgainAfterSplitsMergesAndRepairs

MergeKeepsTheClassRows:
  package: internal/cell/index
  original: b.discardClassRows() b.addCombinedFields(
  replacement: b.addCombinedFields(
  tests: TestClassRowsAreCountedAgainAfterSplitsMergesAndRepairs

RelocationKeepsTheCountedClass:
  package: internal/cell/index
  original: 'change.isInPlace() && change.before.getStorageClass() == change.after.getStorageClass()'
  replacement: 'change.isInPlace()'
  tests: TestClassesAreExactAcrossSplitsAndMerges

ClassCountEndsDuringAnImport:
  package: internal/cell/index
  original: 'return 0, true, err'
  replacement: '_ = err'
  tests: TestImportedClassesAreCountedAtEachStageOfAnUpgrade

SplitPrecedesTheClassCount:
  package: internal/cell/index
  original: 'if !b.isMigrated() {'
  replacement: 'if b.rows != orderedRows {'
  tests: TestSplitWaitsForTheCountOfClasses

ScanOmitsTheUsageOfASplitBucket:
  package: client
  original: '!slices.ContainsFunc(response.GetScanBuckets().GetBuckets(), needsUsageSum)'
  replacement: '!slices.ContainsFunc(response.GetScanBuckets().GetBuckets()[:0], needsUsageSum)'
  tests: TestPartitions_ScanAddsUpTheUsage
