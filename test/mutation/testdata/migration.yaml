MigrationEndsInItsFirstStep:
  package: internal/cell/index
  original: "err != nil || b.rows != mixedRows {"
  replacement: "err != nil || b.rows == orderedRows {"
  tests: TestWriteBeforeTheFirstStepIsMigrated

MigrationIgnoresTheProtocolVersion:
  package: internal/cell/index
  original: "if protocolVersion < orderedRowsProtocolVersion {"
  replacement: "if false {"
  tests: TestMigrationNeedsProtocolV5

NewBucketIgnoresTheProtocolVersion:
  package: internal/cell/index
  original: "!r.isStored() && protocolVersion >= orderedRowsProtocolVersion"
  replacement: "!r.isStored()"
  tests: TestEachRecordKindIsWrittenFromItsProtocolVersion

MigrationEndsWithItsScan:
  package: internal/cell/index
  original: "record.cursor, err = p.addOwnedRows(record.cursor)"
  replacement: "if record.cursor, err = p.addOwnedRows(record.cursor); record.cursor == nil { p.planned.nextRows = orderedRows }"
  tests: TestOwnerThatMovesBehindTheCursorIsMigrated

MigrationEndsBeforeCompletionsExpire:
  package: internal/cell/index
  original: "err != nil || !hasCompletions"
  replacement: "err != nil || !hasCompletions || true"
  tests: TestCompletionWithoutAnOwnerDelaysTheEndUntilItExpires

MigrationIgnoresReleases:
  package: internal/cell/index
  original: "isFound || err != nil {\n\t\treturn isFound, err"
  replacement: "true {\n\t\treturn isFound, err"
  tests: TestReleaseOfABucketWithoutPartsIsMigrated

MigrationRenamesADeletedRow:
  package: internal/cell/index
  original: "if found {\n\t\t\tkeys.setRow(b.writer, value)"
  replacement: "if found || true {\n\t\t\tkeys.setRow(b.writer, value)"
  tests: TestOutdatedStepKeepsANewerPart

WriteKeepsTheLegacyRow:
  package: internal/cell/index
  original: "writer.Set(k.getWrittenKey(), value)\n\tif k.isAmbiguous() {"
  replacement: "writer.Set(k.getWrittenKey(), value)\n\tif false {"
  tests: TestOutdatedStepKeepsANewerPart

OutdatedStepReplacesTheProgress:
  package: internal/cell/index
  original: " || !bytes.Equal(stored, m.storedRecord)"
  replacement: " || !bytes.Equal(stored, stored)"
  tests: TestCanceledImportLeavesThePartsOfGarbageInEachEncoding

ManifestPrecedesLegacyParts:
  package: internal/cell/index
  original: ".legacy)); hasLegacyPart {"
  replacement: ".legacy)); hasLegacyPart && false {"
  tests: TestOwnerThatMovesBehindTheCursorIsMigrated

ImportCommitsLegacyRowsAfterTheMigration:
  package: internal/cell/index
  original: "isUnprepared || isMisencoded ||"
  replacement: "isUnprepared || (isMisencoded && false) ||"
  tests: TestBatchThatWasEncodedBeforeTheMigrationIsRepeated

CanceledImportDeletesThePartsOfGarbage:
  package: internal/cell/index
  original: "case b.usage.garbage.count == 0:\n\t\tb.writer.DeleteRange"
  replacement: "case true:\n\t\tb.writer.DeleteRange"
  tests: TestCanceledImportLeavesThePartsOfGarbageInEachEncoding

GarbageIDChangesWithTheUpgrade:
  package: internal/cell/index
  original: " && first.chunk >= f.bucket.firstKeyedIDChunk"
  replacement: ""
  tests: TestGarbageIDHasTheKeyOnlyIfTheRegionWasUpgradedAtItsCreation

MigrationStepIgnoresTheOwnership:
  package: internal/cell
  original: "if e.state != state {\n\t\t\treturn errMigrationDeferred"
  replacement: "if false {\n\t\t\treturn errMigrationDeferred"
  tests: TestMigrationStepIsRefusedOnceAMoveHasStarted

SpanMovesToALowerProtocolVersion:
  package: internal/cell
  original: "version >= batch.SourceProtocolVersion"
  replacement: "true"
  test_package: internal/cell/move
  tests: TestCellWithALowerProtocolVersionReceivesNoSpan
