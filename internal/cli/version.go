package cli

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is set by the linker in release builds.
var releaseVersion string

func getBuildVersion() string {
	if build, found := debug.ReadBuildInfo(); found {
		return cmp.Or(releaseVersion, build.Main.Version)
	}
	return releaseVersion
}

func newVersionCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this binary",
		Example: "  cellindex version --output json",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			version := getBuildVersion()
			platform := runtime.GOOS + "/" + runtime.GOARCH
			result := map[string]string{"version": version, "go": runtime.Version(), "platform": platform}
			return printResult(
				env,
				result,
				printLine(fmt.Sprintf("cellindex %s (%s, %s)", version, runtime.Version(), platform)),
			)
		},
	}
}
