package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/cell/index"
)

const standardStreamPath = "-"

// bulkCommand is one run of a command that exports or imports a bucket.
type bulkCommand struct {
	dataAddress
	// path is the FILE argument, if the command has one.
	path         string
	env          *environment
	region       *client.Client
	progressTime time.Time
}

// newBulkRunner returns a RunE that connects and calls run.
func newBulkRunner(
	env *environment,
	run func(*bulkCommand, context.Context) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		runConnected := func(ctx context.Context, region *client.Client, address dataAddress) error {
			if err := index.ValidateBucketName(address.account, address.bucket); err != nil {
				return err
			}
			env.hasResult = true // An export can go to stdout.
			return run(&bulkCommand{address, arguments[len(arguments)-1], env, region, time.Now()}, ctx)
		}
		return newDataRunner(env, bucketAddress, runConnected)(command, arguments)
	}
}

// reportProgress prints at most one line a second. Each %s in format stands for one of counts.
func (c *bulkCommand) reportProgress(format string, counts ...int64) {
	if time.Since(c.progressTime) < time.Second {
		return
	}
	c.progressTime = time.Now()
	for _, count := range counts {
		format = strings.Replace(format, "%s", humanize.Comma(count), 1)
	}
	fmt.Fprintln(c.env.stderr, format)
}

func (c *bulkCommand) formatSummary(action string, versionCount int64) string {
	return fmt.Sprintf("%s %s versions of %s", action, humanize.Comma(versionCount), c.formatBucket())
}

func (c *bulkCommand) printSummary(action string, versionCount int64) error {
	summary := c.formatSummary(action, versionCount)
	return printResult(c.env, map[string]int64{"versionCount": versionCount}, printLine(summary))
}
