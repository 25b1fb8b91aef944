package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
)

// locateTimeout is short because the command matters most when the cell is down.
const locateTimeout = time.Second

type bucketLocation struct {
	Cell       string   `json:"cell"`
	Nodes      []string `json:"nodes"`
	RoutingKey string   `json:"routing_key"`
	// If PartitionCount is above 1, Cell and Nodes are those of the first partition.
	PartitionCount int `json:"partition_count"`
	// Confirmed is false if the location comes from the routing map alone.
	Confirmed bool `json:"confirmed"`
}

func newBucketLocateCommand(env *environment) *cobra.Command {
	runCommand := func(ctx context.Context, region *client.Client, address dataAddress) error {
		location, err := locateBucket(ctx, region, address)
		if err != nil {
			return err
		}
		if !location.Confirmed {
			fmt.Fprintf(
				env.stderr,
				"Warning: %s did not answer within %v; the result comes from the routing map.\n",
				location.Cell,
				locateTimeout,
			)
		}
		if location.PartitionCount > 1 {
			fmt.Fprintf(env.stderr, "This is the first of %d partitions; 'bucket partitions' lists all.\n",
				location.PartitionCount)
		}
		rows := table{
			{"CELL", "NODES", "ROUTING KEY"},
			{location.Cell, strings.Join(location.Nodes, ","), location.RoutingKey},
		}
		return printResult(env, location, rows.print)
	}
	return &cobra.Command{
		Use:   "locate " + string(bucketAddress),
		Short: "Print the cell that owns a bucket",
		Long: `Print the cell that owns a bucket's name, and that cell's nodes. The bucket need
not exist. If the cell does not answer, the result comes from the routing map.`,
		Example: "  cellindex bucket locate acme/photos --output json",
		Args:    cobra.ExactArgs(1),
		RunE:    newDataRunner(env, bucketAddress, runCommand),
	}
}

func locateBucket(ctx context.Context, region *client.Client, address dataAddress) (bucketLocation, error) {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	// The call makes the client follow a move that the map does not show yet.
	_, err := region.GetBucket(ctx, &cellindexv1.GetBucketRequest{
		Account: address.account, Bucket: address.bucket, OmitSpanTime: true,
	})
	failure := cellindexv1.AsError(err)
	confirmed := err == nil || failure.Reason == cellindexv1.Error_NO_SUCH_BUCKET
	if !confirmed && failure.Outcome == cellindexv1.Error_REJECTED {
		return bucketLocation{}, err
	}
	routes, cell := routing.MustParseMap(region.Map()), region.Locate(address.account, address.bucket)
	key := routes.Hasher().Key(address.account, address.bucket)
	location := bucketLocation{
		Cell:           cell.String(),
		RoutingKey:     key.String(),
		PartitionCount: len(routes.ListPartitions(key)),
		Confirmed:      confirmed,
	}
	for _, node := range routes.CellNodes(cell) {
		location.Nodes = append(location.Nodes, node.Name)
	}
	return location, nil
}
