package simulation

import "github.com/vokara/cellindex/internal/testing/faultnet"

// ListLinks returns the links from each of sources to each of destinations, other than to itself.
func ListLinks(sources, destinations []string) (links []faultnet.Link) {
	for _, from := range sources {
		for _, to := range destinations {
			if from != to {
				links = append(links, faultnet.Link{From: from, To: to})
			}
		}
	}
	return links
}

// ListHosts returns the names of machines.
func ListHosts(machines ...*Machine) (hosts []string) {
	for _, machine := range machines {
		hosts = append(hosts, machine.Name)
	}
	return hosts
}

// DegradeLinks applies conditions to links until restore is called.
func (r *Region) DegradeLinks(links []faultnet.Link, conditions faultnet.Conditions) (restore func()) {
	apply := func(conditions faultnet.Conditions) {
		for _, link := range links {
			r.Network.SetConditions(link, conditions)
		}
	}
	apply(conditions)
	return func() { apply(faultnet.Conditions{}) }
}

// BlockLinks blocks links until heal is called.
func (r *Region) BlockLinks(links []faultnet.Link) (heal func()) {
	return r.DegradeLinks(links, faultnet.Conditions{Blocked: true})
}

// Partition blocks both directions between two sets of hosts until heal is called.
func (r *Region) Partition(first, second []string) (heal func()) {
	return r.BlockLinks(append(ListLinks(first, second), ListLinks(second, first)...))
}

// Isolate partitions machine from all other machines, but not from clients.
func (r *Region) Isolate(machine *Machine) (heal func()) {
	return r.Partition(ListHosts(machine), ListHosts(r.Machines...))
}

// Depose is like Isolate, but also resets the connections. The followers of a leader
// on machine then replace it at once, while it leads on until its own timeout.
func (r *Region) Depose(machine *Machine) (heal func()) {
	heal = r.Isolate(machine)
	r.Network.ResetConnections(machine.Name, ListHosts(r.Machines...))
	return heal
}
