package cli

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/atomicfile"
)

// idleCursorInterval limits the writes of the cursor file while no change arrives.
const idleCursorInterval = 10 * time.Second

// changePrinter writes pages of a change feed as JSON Lines.
type changePrinter struct {
	output *bufio.Writer
	// cursorPath may be empty.
	cursorPath string
	line       bytes.Buffer
}

func newBucketChangesCommand(env *environment) *cobra.Command {
	request, printer, follows := &cellindexv1.ReadChangesRequest{}, &changePrinter{}, false
	runCommand := func(ctx context.Context, region *client.Client, address dataAddress) (err error) {
		request.Account, request.Bucket, printer.output = address.account, address.bucket, bufio.NewWriter(env.stdout)
		if request.Cursor, err = printer.readCursor(); err != nil {
			return fmt.Errorf("--cursor-file: %w", err)
		}
		env.hasResult = true // A failure must not add a line.
		if !follows {
			return printer.printAvailable(ctx, region, request)
		}
		var storeTime time.Time
		err = region.FollowChanges(ctx, request, func(page *cellindexv1.ReadChangesResponse) error {
			if len(page.Changes) == 0 && time.Since(storeTime) < idleCursorInterval {
				return nil
			}
			storeTime = time.Now()
			return printer.printPage(page)
		})
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	command := &cobra.Command{
		Use:   "changes " + string(bucketAddress),
		Short: "Print the change feed of a bucket as JSON Lines",
		Long: `Print the retained changes of a bucket, each key's in commit order, and exit once there
is no further one. The command exits 1 if changes after its cursor have been lost.`,
		Example: "  cellindex bucket changes acme/photos --follow --cursor-file photos.cursor",
		Args:    cobra.ExactArgs(1),
		RunE:    newDataRunner(env, bucketAddress, runCommand),
	}
	command.Flags().BoolVar(&follows, "follow", false, "Wait for further changes until interrupted")
	command.Flags().BoolVar(&request.StartAtEnd, "start-at-end", false, "Without a cursor, omit the retained changes")
	command.Flags().StringVar(&printer.cursorPath, "cursor-file", "",
		"Continue from the Base64 cursor in this `FILE` if it exists, and replace it after each page")
	return command
}

func (p *changePrinter) printAvailable(
	ctx context.Context, region *client.Client, request *cellindexv1.ReadChangesRequest,
) error {
	for {
		page, err := region.ReadChanges(ctx, request)
		if err != nil {
			return err
		}
		if err := p.printPage(page); err != nil || !page.HasMore {
			return err
		}
		request.Cursor = page.NextCursor
	}
}

// printPage stores the cursor after the output, so that an interruption repeats changes and omits none.
func (p *changePrinter) printPage(page *cellindexv1.ReadChangesResponse) error {
	for _, change := range page.Changes {
		encoded, err := protojson.Marshal(change)
		if p.line.Reset(); err == nil {
			err = json.Compact(&p.line, encoded) // protojson varies its spaces.
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(terminalWriter{p.output}, "%s\n", p.line.Bytes())
	}
	if err := p.output.Flush(); err != nil || p.cursorPath == "" {
		return err
	}
	text := base64.StdEncoding.EncodeToString(page.NextCursor) + "\n"
	return atomicfile.Write(vfs.Default, p.cursorPath, []byte(text))
}

// readCursor returns nil without a file. An empty one is an error, because the oldest change may not be the next.
func (p *changePrinter) readCursor() ([]byte, error) {
	if p.cursorPath == "" {
		return nil, nil
	}
	content, err := os.ReadFile(p.cursorPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if content = bytes.TrimSpace(content); err == nil && len(content) == 0 {
		err = fmt.Errorf("%s is empty, expected a cursor in Base64", p.cursorPath)
	}
	if err != nil {
		return nil, err
	}
	return base64.StdEncoding.AppendDecode(nil, content)
}
