package cli

import (
	"io"
	"log/slog"
	"net"
	"strings"

	"github.com/spf13/pflag"

	"github.com/vokara/cellindex/internal/rpc/security"
)

// environment holds the global flags and the process resources that every
// command shares. It is complete when a command's RunE starts.
type environment struct {
	stdout, stderr io.Writer

	endpoints      []string
	region         commandRegion
	outputFormat   string
	certsDirectory string
	insecure       bool
	logLevel       slog.Level
	logFormat      string

	logger *slog.Logger
	// credentials is nil without --certs-dir.
	credentials *security.Credentials
	// hasResult is set once a command has begun to write its result to stdout.
	hasResult bool
	// usageAccepted is set once arguments, flags and settings are valid.
	usageAccepted bool
}

func (e *environment) addFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&e.endpoints, "endpoints", []string{"127.0.0.1:7001"},
		"Addresses of any nodes of the region, as `HOST:PORT,...`")
	flags.Var(&e.region, "region-id", "Refuse nodes of any region but the one with this `ID`")
	flags.VarP(newChoiceValue(&e.outputFormat, "table", "json"), "output", "o", "Format of results")
	flags.StringVar(&e.certsDirectory, "certs-dir", "", "`DIR` with ca.crt, tls.crt and tls.key; enables mutual TLS")
	flags.BoolVar(&e.insecure, "insecure", false, "Allow listening on a non-loopback address without TLS")
	flags.String(configFlag, "", "YAML `FILE` whose keys are flag names")
	flags.TextVar(&e.logLevel, "log-level", slog.LevelInfo, "Lowest `LEVEL` to log: debug, info, warn or error")
	flags.Var(newChoiceValue(&e.logFormat, "text", "json"), "log-format", "Format of log lines")
}

func (e *environment) initialize() (err error) {
	for _, endpoint := range e.endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil || strings.Contains(endpoint, "/") {
			return newUsageError("an element of --endpoints", endpoint, "HOST:PORT")
		}
	}
	e.logger = e.newLogger(e.stderr)
	e.credentials, err = security.LoadCredentials(e.certsDirectory)
	return err
}

func (e *environment) newLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: e.logLevel}
	if e.logFormat == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// checkListenAddresses refuses plaintext listeners on non-loopback addresses
// unless --insecure is set.
func (e *environment) checkListenAddresses(addresses ...string) error {
	if e.insecure {
		return nil
	}
	for _, address := range addresses {
		if err := e.credentials.CheckListenAddress(address); err != nil {
			return withExitCode(exitUsage, err)
		}
	}
	return nil
}
