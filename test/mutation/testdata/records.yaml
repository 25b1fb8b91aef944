ConfigurationIsWrittenBeforeItsProtocolVersion:
  package: internal/cell/index
  original: if stored.Revision == 0 && b.protocolVersion < configurationProtocolVersion {
  replacement: if false {
  tests: TestEachRecordKindIsWrittenFromItsProtocolVersion

ConfigurationOutlivesItsBucket:
  package: internal/cell/index
  original: '&deletionRule{apply: (*bucketDeletion).deleteConfiguration}'
  replacement: '&deletionRule{}'
  tests: TestBucketDeletionTreatsEachRecordKindAsItsRuleSays

RestoreKeepsAVersionWithTheSameSequence:
  package: internal/cell/index
  original: other.sequence == restored.sequence && !isRemoved(&other)
  replacement: 'false'
  tests: TestRestoreReplacesAVersionWithItsSequenceAndAnotherID

TaggingBypassesVersionChanges:
  package: internal/cell/index
  original: 'change := versionChange{cause: causeTagging, before: &target, after: &tagged}'
  replacement: >-
    b.set(b.encodeEntryKey(request.Key, &tagged), tagged.encode(b.valueBuffer));
    change := versionChange{cause: causeTagging, before: &target, after: &tagged}
  tests: TestExtendedAttributesSurviveEveryChangeOfTheirVersion
