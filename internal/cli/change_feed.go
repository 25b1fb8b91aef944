package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/cell"
)

// changeFeedStates maps each accepted spelling to PutBucketChangeFeedRequest.Enabled.
var changeFeedStates = map[string]bool{"enable": true, "enabled": true, "disable": false, "disabled": false}

func parseChangeFeedState(name, text string) (*bool, error) {
	if isEnabled, isValid := changeFeedStates[text]; isValid {
		return &isEnabled, nil
	}
	return nil, newUsageError(name, text, "enable or disable")
}

func formatChangeFeedState(isEnabled bool) string {
	if isEnabled {
		return "enabled"
	}
	return "disabled"
}

func newBucketChangeFeedCommand(env *environment) *cobra.Command {
	var change *bool
	runCommand := func(ctx context.Context, region *client.Client, address dataAddress) error {
		if change != nil {
			_, err := region.PutBucketChangeFeed(ctx, &cellindexv1.PutBucketChangeFeedRequest{
				Account: address.account, Bucket: address.bucket, Enabled: *change,
			})
			if err != nil {
				return err
			}
		}
		response, err := region.GetBucket(ctx, &cellindexv1.GetBucketRequest{
			Account: address.account, Bucket: address.bucket, OmitSpanTime: true,
		})
		if err != nil {
			return err
		}
		isEnabled := response.ChangeFeedEnabled
		return printResult(env, map[string]bool{"enabled": isEnabled}, printLine(formatChangeFeedState(isEnabled)))
	}
	return &cobra.Command{
		Use:   "change-feed " + string(bucketAddress) + " [enable | disable]",
		Short: "Print or change whether a bucket has a change feed",
		Long: `Print whether a bucket has a change feed, after changing that if a state is given.
Disabling it deletes its changes, and its readers get CHANGES_LOST.`,
		Example: "  cellindex bucket change-feed acme/photos enable",
		Args:    cobra.RangeArgs(1, 2),
		PreRunE: func(_ *cobra.Command, arguments []string) (err error) {
			if len(arguments) == 2 {
				change, err = parseChangeFeedState("state", arguments[1])
			}
			return err
		},
		RunE: newDataRunner(env, bucketAddress, runCommand),
	}
}

func newChangeFeedCommand(env *environment) *cobra.Command {
	var defaultState string
	var retention time.Duration
	var maxCellBytes int64
	command := &cobra.Command{
		Use:   "change-feed",
		Short: "Print or change the region's settings for change feeds",
		Long: `Print the settings of all change feeds, after changing those that a flag gives.
A change exits 3 while the control cell is down.`,
		Example: "  cellindex change-feed --new-buckets enable --retention 72h --cell-size 4GiB",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			flags, changed := command.Flags(), &cellindexv1.ChangeFeedSettings{}
			if flags.Changed("new-buckets") {
				if changed.EnabledByDefault, err = parseChangeFeedState("--new-buckets", defaultState); err != nil {
					return err
				}
			}
			if flags.Changed("retention") {
				changed.Retention = durationpb.New(retention)
			}
			if flags.Changed("cell-size") {
				changed.MaxCellBytes = &maxCellBytes
			}
			return updateChangeFeedSettings(command.Context(), env, changed)
		},
	}
	command.Flags().StringVar(&defaultState, "new-buckets", "",
		"Whether each new bucket has a feed: enable or disable (default: unchanged)")
	command.Flags().DurationVar(&retention, "retention", 0, "How long a change is kept (default: unchanged)")
	command.Flags().Var((*byteSize)(&maxCellBytes), "cell-size", "Limit of one cell's changes (default: unchanged)")
	return command
}

func updateChangeFeedSettings(ctx context.Context, env *environment, changed *cellindexv1.ChangeFeedSettings) error {
	request := &cellindexv1.UpdateRetentionRequest{}
	if changed.SizeVT() > 0 {
		request.ChangeFeed = changed
	}
	response, err := updateRetention(ctx, env, request)
	if err != nil {
		return err
	}
	settings := cell.GetChangeFeedSettings(response.Settings)
	expected := settings.CloneVT()
	if proto.Merge(expected, changed); !expected.EqualVT(settings) {
		return errors.New("the control cell's leader has ignored the change, because its release has no " +
			"change feed; upgrade its node")
	}
	return cmp.Or(printResult(env, settings, table{
		{"NEW BUCKETS", "RETENTION", "SIZE PER CELL"},
		{
			formatChangeFeedState(settings.GetEnabledByDefault()), settings.Retention.AsDuration().String(),
			fmt.Sprint((*byteSize)(settings.MaxCellBytes)),
		},
	}.print), checkUpdateIsComplete(response))
}
