// Command nullservice measures the latency floor of a set of machines: it sends the
// messages and syncs of the standard workload, but stores and looks up nothing.
//
// Published latencies are ratios to this floor, so the number, size and timing of its
// messages must not change. "cellindex bench report" merges its result files.
package main

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"net"
	"os"
	"strings"
	"time"

	"github.com/vokara/cellindex/internal/testing/bench"
)

type options struct {
	addresses []string
	cellCount int

	nodeIndex                 int
	listenHost, dataDirectory string

	rate                         float64
	clientCount                  int
	share                        bench.Share
	startDelay, warmup, duration time.Duration
	callTimeout                  time.Duration
	writeMode, readMode          uint
	resultPath                   string
}

func parseOptions(arguments []string) (o options) {
	flags := flag.NewFlagSet("nullservice", flag.ExitOnError)
	hosts := flags.String("hosts", "", "Comma-separated HOST:PORT addresses of the nodes")
	flags.IntVar(&o.cellCount, "cells", 128, "Number of cells; equal on all nodes and generators")
	flags.IntVar(&o.nodeIndex, "node", -1, "Index in -hosts of the node to run; negative runs a generator")
	flags.StringVar(&o.listenHost, "listen-host", "", "Host on which the node listens (default: its host in -hosts)")
	flags.StringVar(&o.dataDirectory, "data-dir", ".", "Directory of the node's logs")
	flags.Float64Var(&o.rate, "rate", 1000, "Calls per second of all generators together")
	flags.IntVar(&o.clientCount, "clients", 0, "Clients of all generators together (default: one per generator)")
	flags.IntVar(&o.share.Index, "generator-index", 0, "Index of this generator, from 0")
	flags.IntVar(&o.share.Count, "generator-count", 1, "Number of generators")
	flags.DurationVar(&o.startDelay, "start-delay", 0, "Time for the other generators to connect before the warm-up")
	flags.DurationVar(&o.warmup, "warmup", 2*time.Second, "Load before the measured time")
	flags.DurationVar(&o.duration, "duration", 10*time.Second, "Measured time")
	flags.DurationVar(&o.callTimeout, "call-timeout", bench.DefaultCallTimeout, "Time to wait for the last replies")
	flags.UintVar(&o.writeMode, "mode", writeReplicaLog,
		"Writes: 0 echo, 1 replicate, 2 sync a log per replica, 3 sync a log per node, 4 as 3 with one follower")
	flags.UintVar(&o.readMode, "read-mode", readUnconfirmed,
		"Reads: 0 unconfirmed, 1 the client asks a follower, 2 relayed by a follower, 3 the leader asks a follower")
	flags.StringVar(&o.resultPath, "result-file", "", "File for the generator's raw result")
	_ = flags.Parse(arguments) // It exits on an error.
	o.addresses = strings.Split(*hosts, ",")
	if o.clientCount == 0 {
		o.clientCount = o.share.Count
	}
	return o
}

func (o options) validate() error {
	switch {
	case len(o.addresses) < replicaCount || o.nodeIndex >= len(o.addresses):
		return fmt.Errorf("-hosts has %d addresses, expected at least %d",
			len(o.addresses), max(replicaCount, o.nodeIndex+1))
	case o.cellCount < 1 || o.cellCount > math.MaxUint16:
		return fmt.Errorf("-cells is %d, expected 1 to %d", o.cellCount, math.MaxUint16)
	case o.writeMode > writeOneFollower || o.readMode > readLeaderRound:
		return fmt.Errorf("-mode is %d and -read-mode is %d, expected at most %d and %d",
			o.writeMode, o.readMode, writeOneFollower, readLeaderRound)
	case o.clientCount < o.share.Count || o.rate <= 0:
		return fmt.Errorf("-clients is %d and -rate is %g, expected at least %d clients and a positive rate",
			o.clientCount, o.rate, o.share.Count)
	}
	config := bench.RunConfig{Rate: o.rate, Warmup: o.warmup, Duration: o.duration, Timeout: o.callTimeout}
	return errors.Join(o.share.Validate(), config.Validate())
}

func runNode(o options) error {
	host, port, err := net.SplitHostPort(o.addresses[o.nodeIndex])
	if err != nil {
		return err
	}
	if o.listenHost != "" {
		host = o.listenHost
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(host, port))
	if err != nil {
		return err
	}
	return serveNode(listener, o)
}

func runGenerator(o options) error {
	result, err := generateLoad(o)
	if err != nil {
		return err
	}
	if o.resultPath != "" {
		err = result.WriteFile(o.resultPath)
	}
	summary := result.Summarize(0)
	for _, row := range summary.Operations {
		fmt.Printf("%s: p50 %s ms, p99 %s ms\n", row.Operation, row.Region.P50, row.Region.P99)
	}
	return errors.Join(err, summary.CheckCalls(), summary.CheckSendLag())
}

func main() {
	o := parseOptions(os.Args[1:])
	exitOnError(o.validate())
	if o.nodeIndex >= 0 {
		exitOnError(runNode(o))
	} else {
		exitOnError(runGenerator(o))
	}
}

func exitOnError(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}
