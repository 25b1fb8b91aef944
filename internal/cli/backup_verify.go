package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/blob"
)

type backupVerifier struct {
	env           *environment
	url, regionID string
	cellNames     []string
}

type cellVerification struct {
	Cell routing.CellID `json:"cell"`
	backup.Verification
	Problem string `json:"problem"`
}

func newBackupVerifyCommand(env *environment) *cobra.Command {
	verifier := backupVerifier{env: env}
	command := &cobra.Command{
		Use:   "verify [URL]",
		Short: "Prove that the backup restores, without touching the region",
		Long: `Restore each cell in turn to a temporary directory of this machine, read all of
its versions, and check every file that a restore to an earlier time needs. $TMPDIR
needs room for the largest cell. Without URL, the command asks the region for it.
It exits 1 if any cell fails.`,
		Example: `  cellindex backup verify
  cellindex backup verify file:///mnt/backup --cells cell-017,cell-093`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 {
				verifier.url = arguments[0]
				if err := blob.ValidateURL(verifier.url); err != nil {
					return withExitCode(exitUsage, err)
				}
				return verifier.run(command.Context())
			}
			status, err := fetchBackupStatus(command.Context(), env)
			if err != nil {
				return err
			}
			if status.Settings.BackupUrl == "" {
				return errors.New("backup is disabled: run 'cellindex backup enable URL'")
			}
			verifier.url, verifier.regionID = status.Settings.BackupUrl, cmp.Or(verifier.regionID, status.RegionId)
			return verifier.run(command.Context())
		},
	}
	command.Flags().StringSliceVar(&verifier.cellNames, "cells", nil, "Verify only `CELL,...` (default: all)")
	restrictToCommandLine(command, "cells")
	addBackupRegionFlag(command, &verifier.regionID)
	return command
}

func addBackupRegionFlag(command *cobra.Command, regionID *string) {
	command.Flags().StringVar(regionID, "backup-region", "", "`ID` of the region, if the URL holds backups of several")
}

func (v *backupVerifier) run(ctx context.Context) error {
	region, err := backup.FindRegion(ctx, v.url, v.regionID)
	if err != nil {
		return err
	}
	defer region.Close()
	if _, err := region.FindFirstRestorableRevision(ctx); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "cellindex-backup-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	engine := storage.NewEngine(storage.EngineConfig{Logger: v.env.logger})
	defer engine.Close()
	reader := backup.Reader{FS: vfs.Default, Engine: engine, Directory: directory}
	verifier, err := backup.NewVerifier(ctx, reader, region)
	if err != nil {
		return err
	}
	results, err := v.verifyCells(ctx, verifier)
	if err != nil {
		return err
	}
	if err := v.printResults(results); err != nil || len(v.cellNames) > 0 {
		return err
	}
	return verifier.VerifyRegion(ctx)
}

// printResults fails if any cell has.
func (v *backupVerifier) printResults(results []cellVerification) error {
	rows, failureCount := table{{"CELL", "RESTORABLE UNTIL", "BUCKETS", "OBJECTS", "PROBLEM"}}, 0
	for _, result := range results {
		if result.Problem != "" {
			failureCount++
			rows.addRow(result.Cell.String(), "-", "-", "-", result.Problem)
			continue
		}
		rows.addRow(result.Cell.String(), result.Time.Format(time.RFC3339Nano),
			strconv.FormatInt(result.BucketCount, 10), strconv.FormatInt(result.ObjectCount, 10), "-")
	}
	err := printResult(v.env, map[string][]cellVerification{"cells": results}, rows.print)
	if err != nil || failureCount == 0 {
		return err
	}
	return fmt.Errorf("the backups of %d of %d cells failed verification", failureCount, len(results))
}

func (v *backupVerifier) selectCells(ctx context.Context, verifier *backup.Verifier) (ids []routing.CellID, _ error) {
	if len(v.cellNames) == 0 {
		return verifier.ListCells(ctx)
	}
	for _, name := range v.cellNames {
		id, err := routing.ParseCellID(name)
		if err != nil {
			return nil, withExitCode(exitUsage, err)
		}
		ids = append(ids, id)
	}
	return ids, nil
}

func (v *backupVerifier) verifyCells(
	ctx context.Context, verifier *backup.Verifier,
) (results []cellVerification, _ error) {
	cells, err := v.selectCells(ctx, verifier)
	if err != nil {
		return nil, err
	}
	for i, id := range cells {
		fmt.Fprintf(v.env.stderr, "Verifying %v (%d of %d)\n", id, i+1, len(cells))
		result := cellVerification{Cell: id}
		result.Verification, err = verifier.VerifyCell(ctx, id)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if err != nil {
			result.Problem = err.Error()
		}
		results = append(results, result)
	}
	return results, nil
}
