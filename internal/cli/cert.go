package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokara/cellindex/internal/rpc/security"
)

const year = 365 * 24 * time.Hour

func newCertCreateAuthorityCommand(env *environment) *cobra.Command {
	var validity time.Duration
	command := &cobra.Command{
		Use:   "create-ca DIR",
		Short: "Create the certificate authority of a region",
		Long: `Create ca.crt and ca.key in DIR. An existing authority is never replaced.
Whoever holds ca.key can issue any certificate, so keep it off the nodes.`,
		Example: "  cellindex cert create-ca ca",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			directory := arguments[0]
			authority, err := security.CreateAuthority(validity)
			if err != nil {
				return err
			}
			if err := security.SaveAuthority(directory, authority); err != nil {
				return err
			}
			return printResult(
				env,
				map[string]string{"directory": directory},
				printLine("Created a certificate authority in "+directory),
			)
		},
	}
	command.Flags().DurationVar(&validity, "validity", 10*year, "Time until the authority expires")
	return command
}

func newCertIssueCommand(env *environment) *cobra.Command {
	var authorityDirectory string
	var request security.CertificateRequest
	command := &cobra.Command{
		Use:   "issue DIR",
		Short: "Issue a certificate for a node, front end, operator or viewer",
		Long: `Write ca.crt, tls.crt and tls.key to DIR, for use with --certs-dir. Issuing
into the directory of a running process renews its certificate without a restart.
An existing ca.crt keeps its other authorities.

Roles:
  node      Hosts replicas. Requires --hosts.
  frontend  Reads and writes buckets and objects. A router also needs --hosts.
  operator  Administers the region, and reads and writes buckets and objects.
  viewer    Reads status, metrics and the console.`,
		Example: `  cellindex cert issue certs/node-1 --ca-dir ca --role node --name node-1 --hosts node-1.example.com
  cellindex cert issue certs/uploader --ca-dir ca --role frontend --name uploader --accounts acme`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory := arguments[0]
			if command.Flags().Changed("accounts") && len(request.Identity.Accounts) == 0 {
				return withExitCode(exitUsage, errors.New("--accounts is empty; omit it to permit every account"))
			}
			if err := request.Validate(); err != nil {
				return withExitCode(exitUsage, err)
			}
			authority, err := security.LoadAuthority(authorityDirectory)
			if err != nil {
				return err
			}
			if err := security.IssueToDirectory(directory, authority, request); err != nil {
				return err
			}
			summary := fmt.Sprintf(
				"Issued %s certificate %q in %s",
				request.Identity.Role,
				request.Identity.Name,
				directory,
			)
			return printResult(env, map[string]string{"directory": directory}, printLine(summary))
		},
	}
	flags := command.Flags()
	flags.StringVar(&authorityDirectory, "ca-dir", "", "`DIR` with ca.crt and ca.key")
	flags.StringVar((*string)(&request.Identity.Role), "role", "", "`ROLE`: node, frontend, operator or viewer")
	flags.StringVar(&request.Identity.Name, "name", "", "`NAME` of the holder, as it appears in the audit log")
	flags.StringSliceVar(&request.Hosts, "hosts", nil, "DNS names and IP addresses on which the holder serves")
	flags.StringSliceVar(
		&request.Identity.Accounts,
		"accounts",
		nil,
		"Limit a front end to these accounts (default: all accounts)",
	)
	flags.DurationVar(&request.Validity, "validity", year, "Time until the certificate expires")
	requireFlags(command, "ca-dir", "role", "name")
	return command
}
