// Package scenario runs loads and faults on a region of many machines, and compares the results with
// the limits in a layout file.
//
// Every host runs Execute with the same files and arguments, derives the same Plan from them, and
// performs its own part of each step. The first generator is also the coordinator: it holds the
// barriers between steps, and stores what the hosts report as one Record per step. It sends no
// commands. During a load, each host acts by its own wall clock.
//
// A host cannot cut its own power or network. Such an external fault comes from the hook of Run, or
// from an operator. The affected hosts observe it, so a fault that never arrives fails its scenario.
package scenario
