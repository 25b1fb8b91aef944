UnverifiedLocationIsImported:
  package: internal/cell/index
  original: if err := CheckLocationsAccepted(imported, options); err != nil {
  replacement: if err := error(nil); err != nil {
  tests: TestImportOfALocationNeedsAcceptance

InputWithoutACountIsImported:
  package: internal/cell/index
  original: 'case !c.hasStatedCount:'
  replacement: 'case !c.hasStatedCount: return nil; case false:'
  tests: TestImportChecksSpanItsBatches
