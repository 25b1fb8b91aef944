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
  original: 'if !isRequired || !e.found || !e.isLatest {'
  replacement: 'if true {'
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
