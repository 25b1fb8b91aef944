package main

import (
	"bufio"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"github.com/vokara/cellindex/internal/testing/bench"
)

// relaySubcommand makes this program a relay. The destination and the delay follow it.
const relaySubcommand = "relay"

// runRelay writes its address to standard output. It measures its delays from the first byte of
// standard input until the end, and then writes them and returns.
func runRelay(destination, encodedDelay string) error {
	delay, err := time.ParseDuration(encodedDelay)
	if err != nil {
		return err
	}
	relay, err := startRelay(destination, delay)
	if err != nil {
		return err
	}
	defer relay.listener.Close()
	output, input := gob.NewEncoder(os.Stdout), bufio.NewReader(os.Stdin)
	if err := output.Encode(relay.listener.Addr().String()); err != nil {
		return err
	}
	if _, err := input.ReadByte(); err != nil {
		return nil // The benchmark has ended before its measured time.
	}
	relay.takeDelays()
	if _, err := io.Copy(io.Discard, input); err != nil {
		return err
	}
	return output.Encode(relay.takeDelays())
}

type relayProcess struct {
	command *exec.Cmd
	input   io.WriteCloser
	output  *gob.Decoder
}

// relayGroup has one process per node, because one for all nodes would exceed a usual limit of open files.
// Their CPU time counts neither for the nodes nor for the clients.
type relayGroup []relayProcess

// addRelay returns an address whose connections reach destination with delay in each direction.
func (g *relayGroup) addRelay(destination string, delay time.Duration) (address string, _ error) {
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	command := exec.Command(executable, relaySubcommand, destination, delay.String())
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	if err != nil {
		return "", err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return "", err
	}
	if err := command.Start(); err != nil {
		return "", err
	}
	started := relayProcess{command, input, gob.NewDecoder(output)}
	*g = append(*g, started)
	err = started.output.Decode(&address)
	return address, err
}

// startMeasurement excludes the earlier delays from finishMeasurement.
func (g *relayGroup) startMeasurement() error {
	for _, relay := range *g {
		if _, err := relay.input.Write([]byte{0}); err != nil {
			return fmt.Errorf("start the measurement of a relay: %w", err)
		}
	}
	return nil
}

// finishMeasurement ends the relays, and returns how long they held each segment.
func (g *relayGroup) finishMeasurement() (total bench.Latencies, _ error) {
	for _, relay := range *g {
		relay.input.Close()
		var delays bench.Latencies
		if err := relay.output.Decode(&delays); err != nil {
			return total, fmt.Errorf("read the delays of a relay: %w", err)
		}
		total.Merge(delays)
	}
	return total, nil
}

func (g *relayGroup) killProcesses() {
	for _, relay := range *g {
		// Kill fails if the relay has exited, and Wait if it was killed.
		_ = relay.command.Process.Kill()
		_ = relay.command.Wait()
	}
}
