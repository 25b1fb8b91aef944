package cli

import "github.com/spf13/cobra"

// newCommands returns the command tree below the root.
func newCommands(env *environment) []*cobra.Command {
	return []*cobra.Command{
		// Running a region.
		newGroupCommand("node", "Run, drain and remove nodes",
			newNodeStartCommand(env),
			newNodeDrainCommand(env),
			newNodeRemoveCommand(env),
		),
		newInitCommand(env),
		newDevCommand(env),

		// Data.
		newGroupCommand("router", "Run a router", newRouterStartCommand(env)),
		newGroupCommand("bucket", "Create, inspect and move buckets",
			newBucketCreateCommand(env),
			newBucketDeleteCommand(env),
			newBucketListCommand(env),
			newBucketScanCommand(env),
			newBucketLocateCommand(env),
			newBucketVersioningCommand(env),
			newBucketObjectLockCommand(env),
			newBucketDocumentCommand(env),
			newBucketUsageCommand(env),
			newBucketMoveCommand(env),
			newBucketSplitCommand(env),
			newBucketMergeCommand(env),
			newBucketPartitionsCommand(env),
			newBucketRestoreCommand(env),
			newBucketExportCommand(env),
			newBucketImportCommand(env),
			newBucketCancelImportCommand(env),
		),
		newGroupCommand("object", "Write, read, list and delete object metadata",
			newObjectPutCommand(env),
			newObjectGetCommand(env),
			newObjectDeleteCommand(env),
			newObjectListCommand(env),
			newObjectUpdateLocationCommand(env),
			newObjectRetentionCommand(env),
			newObjectLegalHoldCommand(env),
		),

		// Operating a region.
		newStatusCommand(env),
		newGroupCommand("account", "Inspect an account", newAccountLocateCommand(env)),
		newGroupCommand("maintenance", "Stop nodes without endangering a cell",
			newMaintenanceBeginCommand(env),
			newMaintenanceEndCommand(env),
			newMaintenancePlanCommand(env),
		),
		newOperationCommand(env),
		newGroupCommand("move", "List and cancel moves", newMoveListCommand(env), newMoveCancelCommand(env)),
		newAutomationCommand(env),
		newLimitCommand(env),
		newGroupCommand("control", "Recover the control cell", newControlRecoverCommand(env)),
		newGroupCommand("cell", "Add, remove, verify and recover cells",
			newCellAddCommand(env),
			newCellRemoveCommand(env),
			newCellScrubCommand(env),
			newCellRecoverCommand(env),
			newCellRestoreCommand(env),
			newCellRecreateCommand(env),
			newCellExportArchiveCommand(env),
			newCellRepairSpansCommand(env),
		),
		newBackupCommand(env),
		newGarbageCommand(env),

		// Tools.
		newVerifyCommand(env),
		newBenchCommand(env),
		newScenarioCommand(env),
		newGroupCommand("cert", "Create a certificate authority and certificates",
			newCertCreateAuthorityCommand(env),
			newCertIssueCommand(env),
		),
		newVersionCommand(env),
	}
}
