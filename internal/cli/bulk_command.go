package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/cell/bulk"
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
	bulk         *bulk.Client
	progressTime time.Time
}

// newBulkRunner returns a RunE that connects and calls run.
func newBulkRunner(
	env *environment,
	run func(*bulkCommand, context.Context) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		return newDataRunner(
			env,
			bucketAddress,
			func(ctx context.Context, region *client.Client, address dataAddress) error {
				if err := index.ValidateBucketName(address.account, address.bucket); err != nil {
					return err
				}
				env.hasResult = true // An export can go to stdout.
				pool := env.newPool()
				defer pool.Close()
				path := arguments[len(arguments)-1]
				calls := bulk.NewClient(region, pool)
				calls.ReportWait = newWaitReporter(env)
				return run(&bulkCommand{address, path, env, region, calls, time.Now()}, ctx)
			},
		)(
			command,
			arguments,
		)
	}
}

// newWaitReporter returns a function that logs a reason at most every 10 s. It is safe for concurrent use.
func newWaitReporter(env *environment) func(reason string) {
	limit := &rate.Sometimes{Interval: 10 * time.Second}
	return func(reason string) { limit.Do(func() { env.logger.Info("waiting", "reason", reason) }) }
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

func (c *bulkCommand) printSummary(action string, versionCount int64) error {
	summary := fmt.Sprintf("%s %s versions of %s", action, humanize.Comma(versionCount), c.formatBucket())
	return printResult(c.env, map[string]int64{"versionCount": versionCount}, printLine(summary))
}
