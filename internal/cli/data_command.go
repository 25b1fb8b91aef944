package cli

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

// addressForm is the syntax of a data command's first argument.
type addressForm string

const (
	accountAddress addressForm = "ACCOUNT"
	bucketAddress  addressForm = "ACCOUNT/BUCKET"
	objectAddress  addressForm = "ACCOUNT/BUCKET/KEY"
	prefixAddress  addressForm = "ACCOUNT/BUCKET[/PREFIX]"
)

// dataAddress names an account, a bucket, or a key or prefix in a bucket.
type dataAddress struct {
	account, bucket, key string
}

func (a dataAddress) formatBucket() string { return a.account + "/" + a.bucket }

func parseDataAddress(argument string, form addressForm) (dataAddress, error) {
	account, remainder, _ := strings.Cut(argument, "/")
	bucket, key, _ := strings.Cut(remainder, "/")
	hasExpectedBucket := (bucket != "") == (form != accountAddress)
	hasExpectedKey := (key != "") == (form == objectAddress) || form == prefixAddress
	if account == "" || !hasExpectedBucket || !hasExpectedKey {
		return dataAddress{}, newUsageError("argument", argument, string(form))
	}
	return dataAddress{account, bucket, key}, nil
}

// newDataRunner returns a RunE that parses the first argument, connects and calls run.
func newDataRunner(
	env *environment,
	form addressForm,
	run func(context.Context, *client.Client, dataAddress) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		address, err := parseDataAddress(arguments[0], form)
		if err != nil {
			return err
		}
		region, err := env.newClient(command.Context())
		if err != nil {
			return err
		}
		defer region.Close()
		err = run(command.Context(), region, address)
		return errors.Join(err, printFailure(env, err))
	}
}

// printFailure prints a failed call for --output json, so that a script can act on its outcome.
// It adds nothing to another result.
func printFailure(env *environment, err error) error {
	if failure, isCallFailure := errors.AsType[*cellindexv1.Error](err); isCallFailure && !env.hasResult {
		return printResult(env, failure, table{}.print)
	}
	return nil
}

func formatUnixMilliseconds(milliseconds int64) string {
	return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339)
}
