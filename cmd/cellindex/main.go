// Command cellindex runs, operates and measures a cellindex region.
package main

import (
	"os"

	"github.com/vokara/cellindex/internal/cli"
)

func main() { os.Exit(cli.Main()) }
