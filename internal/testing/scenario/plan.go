package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	defaultStartDelay  = 15 * time.Second
	defaultTimeout     = 10 * time.Minute
	defaultBulkTimeout = 30 * time.Minute
	// healthTimeout limits the wait for a healthy region before each scenario.
	healthTimeout = 2 * time.Minute
)

// The offsets of further ports from Options.Port.
const (
	httpPortOffset = iota + 1
	floorPortOffset
	coordinatorPortOffset
)

// Every layout has these scenarios, which run only when they are needed or named.
var (
	createScenario  = Scenario{Name: "create", Steps: []Action{{Kind: kindCreate}}}
	restartScenario = Scenario{Name: "restart", Steps: []Action{
		{Kind: kindKill, Nodes: everyServer},
		{Kind: kindStart, Nodes: everyServer},
		{Kind: kindWait, Timeout: healthTimeout},
	}}
)

// Options are the files and settings of a run. They are equal on all hosts.
type Options struct {
	HostsFile, LayoutFile string
	// CertificatesDirectory and DataDirectory have one subdirectory per host.
	CertificatesDirectory, DataDirectory string
	ResultsDirectory                     string
	// Binary runs the nodes and commands. The others are empty unless a scenario needs them.
	Binary, PreviousBinary, FloorBinary, S3ServerBinary string
	NodeFlags                                           []string
	// Port is the first of four consecutive ports.
	Port int
	// ScenarioNames is empty for all scenarios whose requirements are met.
	ScenarioNames []string
}

// ListPrograms returns the fields of o that name a program.
func (o *Options) ListPrograms() []*string {
	fields := []*string{&o.Binary, &o.PreviousBinary, &o.FloorBinary, &o.S3ServerBinary}
	return slices.DeleteFunc(fields, func(field *string) bool { return *field == "" })
}

// Plan is the sequence of steps that all hosts follow.
type Plan struct {
	Options
	Hosts  Hosts
	Layout Layout
	Steps  []Step
	// Skipped describes each scenario that was left out, and what it needs.
	Skipped []string
}

// Step is an action that lies between two barriers.
type Step struct {
	Scenario string
	Action
}

// Mode says who starts the hosts.
type Mode int

const (
	// Standalone is for Execute alone. Named scenarios use the existing region,
	// and a scenario with external faults runs only if it is named.
	Standalone Mode = iota
	// Controlled is for Run without external faults. It always creates a region.
	Controlled
	// ControlledWithFaults is for Run with external faults.
	ControlledWithFaults
)

// NewPlan reads and validates the files of options.
func NewPlan(options Options, mode Mode) (*Plan, error) {
	hosts, err := LoadHosts(options.HostsFile)
	if err != nil {
		return nil, err
	}
	p := &Plan{Options: options, Hosts: hosts}
	if p.Layout, err = loadLayout(options.LayoutFile); err != nil {
		return nil, err
	}
	scenarios, err := p.selectScenarios(mode)
	if err := cmp.Or(p.Layout.validate(), err); err != nil {
		return nil, fmt.Errorf("%s: %w", options.LayoutFile, err)
	}
	if !scenarios[0].createsRegion() && (mode != Standalone || len(options.ScenarioNames) == 0) {
		scenarios = slices.Insert(scenarios, 0, createScenario)
	}
	p.ScenarioNames = nil
	for _, scenario := range scenarios {
		if err := p.addScenario(scenario); err != nil {
			return nil, fmt.Errorf("%s: scenario %s: %w", options.LayoutFile, scenario.Name, err)
		}
	}
	return p, nil
}

func (s Scenario) createsRegion() bool { return s.Steps[0].Kind == kindCreate }

func (p *Plan) selectScenarios(mode Mode) (selected []Scenario, _ error) {
	if len(p.ScenarioNames) == 0 {
		return p.selectAllScenarios(mode)
	}
	known := append(slices.Clone(p.Layout.Scenarios), createScenario, restartScenario)
	var knownNames []string
	for _, scenario := range known {
		knownNames = append(knownNames, scenario.Name)
	}
	for _, name := range p.ScenarioNames {
		index := slices.Index(knownNames, name)
		if index < 0 {
			return nil, fmt.Errorf("scenario is %q, expected one of %s", name, strings.Join(knownNames, ", "))
		}
		if missing := p.findMissingRequirement(known[index], mode != Controlled); missing != "" {
			return nil, fmt.Errorf("scenario %s needs %s", name, missing)
		}
		selected = append(selected, known[index])
	}
	return selected, nil
}

func (p *Plan) selectAllScenarios(mode Mode) (selected []Scenario, _ error) {
	for _, scenario := range p.Layout.Scenarios {
		if missing := p.findMissingRequirement(scenario, mode == ControlledWithFaults); missing != "" {
			p.Skipped = append(p.Skipped, fmt.Sprintf("%s (needs %s)", scenario.Name, missing))
		} else {
			selected = append(selected, slices.Repeat([]Scenario{scenario}, max(scenario.RunCount, 1))...)
		}
	}
	if len(selected) == 0 {
		return nil, fmt.Errorf("found no scenario that can run; skipped: %v", p.Skipped)
	}
	return selected, nil
}

// findMissingRequirement returns "" if scenario can run.
func (p *Plan) findMissingRequirement(scenario Scenario, hasExternalFaults bool) string {
	hasBackupStore := len(p.Hosts.filterByRole(roleBackup)) > 0 && p.S3ServerBinary != ""
	for _, step := range scenario.Steps {
		for _, action := range step.listActions() {
			switch {
			case (action.Kind.isExternal() || action.Kind == kindRandomFaults) && !hasExternalFaults:
				return "--fault-hook"
			case strings.HasPrefix(string(action.Nodes), "zone:") && len(p.Hosts.groupNodesByZone()) == 0:
				return "zones in the host list"
			case action.UsesPrevious && p.PreviousBinary == "":
				return "--previous-binary"
			case action.Kind == kindFloor && p.FloorBinary == "":
				return "--floor-binary"
			case strings.Contains(action.Arguments, backupURLPlaceholder) && !hasBackupStore:
				return "a backup host and --s3-server-binary"
			}
		}
	}
	return ""
}

func (p *Plan) addScenario(scenario Scenario) error {
	p.ScenarioNames = append(p.ScenarioNames, scenario.Name)
	actions := scenario.Steps
	if !scenario.createsRegion() && scenario.Name != restartScenario.Name {
		// An earlier scenario may have left nodes stopped.
		actions = slices.Concat(restartScenario.Steps[1:], actions)
	}
	for _, action := range p.expandActions(actions) {
		if err := p.validateStep(action); err != nil {
			return err
		}
		p.Steps = append(p.Steps, Step{scenario.Name, action})
	}
	return nil
}

// expandActions replaces compound actions by their parts, and applies the layout's defaults.
func (p *Plan) expandActions(actions []Action) (expanded []Action) {
	for _, action := range actions {
		switch {
		case action.Kind == kindCreate:
			expanded = append(expanded, p.expandCreation(action)...)
		case action.Kind == kindRollingRestart && action.Interval > 0:
			expanded = append(expanded, p.expandRollingRestart(action)...)
		case action.Kind == kindRandomFaults && action.Interval > 0 && action.Duration >= action.Interval:
			expanded = append(expanded, p.drawFaults(action)...)
		default:
			expanded = append(expanded, action)
		}
	}
	layoutDirectory := filepath.Dir(p.LayoutFile)
	for i := range expanded {
		action := &expanded[i]
		if action.Kind.isBulkJob() {
			action.Timeout = cmp.Or(action.Timeout, defaultBulkTimeout)
		}
		action.During, action.Timeout = p.expandActions(action.During), cmp.Or(action.Timeout, defaultTimeout)
		if action.Kind.isGeneratorAction() {
			action.Traffic = action.withDefaults(p.Layout.Traffic, layoutDirectory)
		}
		if action.WatchedTraffic != nil {
			action.WatchedTraffic = new(action.WatchedTraffic.withDefaults(p.Layout.Traffic, layoutDirectory))
		}
	}
	return expanded
}

// expandCreation starts no node before all are wiped, so that none joins the previous region.
func (p *Plan) expandCreation(create Action) []Action {
	initArguments := fmt.Sprintf("init --cells=%d %s", p.Layout.Cells, strings.Join(p.Layout.InitFlags, " "))
	return []Action{
		{Kind: kindWipe, Nodes: everyServer},
		{Kind: kindStart, Nodes: everyServer, UsesPrevious: create.UsesPrevious},
		{Kind: kindCommand, Arguments: initArguments, UsesPrevious: create.UsesPrevious, Timeout: healthTimeout},
		{Kind: kindPreload, Traffic: create.Traffic, UsesPrevious: create.UsesPrevious, Timeout: create.Timeout,
			Checks: create.Checks},
	}
}

func (p *Plan) expandRollingRestart(rollout Action) (restarts []Action) {
	for i := range p.Hosts.groupDataNodesByRack() {
		restarts = append(restarts, Action{Kind: kindRestart, Nodes: Selector(fmt.Sprint("rack:", i+1))})
	}
	for i := range p.Hosts.filterByRole(roleControl) {
		restarts = append(restarts, Action{Kind: kindRestart, Nodes: Selector(fmt.Sprint("control:", i+1))})
	}
	for i := range restarts {
		restarts[i].At = rollout.At + time.Duration(i)*rollout.Interval
	}
	return restarts
}

// drawFaults returns one fault per interval, which lasts half of it. Each three consecutive faults
// have all three kinds. The seed is fixed, because every host must draw the same ones.
func (p *Plan) drawFaults(series Action) (faults []Action) {
	random := rand.New(rand.NewPCG(uint64(len(p.Hosts)), uint64(series.At)))
	nodeCount, rackCount := len(p.Hosts.filterByRole(roleData)), len(p.Hosts.groupDataNodesByRack())
	kinds, order := []Kind{kindPowerLoss, kindPause, kindPartition}, []int(nil)
	for i := range int(series.Duration / series.Interval) {
		if i%len(kinds) == 0 {
			order = random.Perm(len(kinds))
		}
		fault := Action{
			Kind:     kinds[order[i%len(kinds)]],
			Nodes:    Selector(fmt.Sprint("node:", 1+random.IntN(nodeCount))),
			At:       series.At + time.Duration(i)*series.Interval,
			Duration: series.Interval / 2,
		}
		if fault.Kind == kindPowerLoss {
			fault.Duration = 0
		} else if random.IntN(2) == 0 {
			fault.Nodes = Selector(fmt.Sprint("rack:", 1+random.IntN(rackCount)))
		}
		faults = append(faults, fault)
	}
	return faults
}

func (p *Plan) listEndpoints() []string {
	return p.Hosts.filterByRole(roleData, roleControl).listAddresses(p.Port)
}

func (p *Plan) getBinary(action Action) string {
	if action.UsesPrevious {
		return p.PreviousBinary
	}
	return p.Binary
}
