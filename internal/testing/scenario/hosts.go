package scenario

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/textfile"
)

// Role is what a host runs.
type Role string

const (
	roleData      Role = "data"
	roleControl   Role = "control"
	roleGenerator Role = "generator"
	roleBackup    Role = "backup"
)

// namePattern keeps a name safe as a file name and as the argument of a hook.
var namePattern = regexp.MustCompile(`^[[:alnum:]][[:alnum:]._-]*$`)

// Host is one line of a host list.
type Host struct {
	Name       string
	Role       Role
	Rack, Zone string
}

// Hosts is a host list, or a part of it in the same order.
type Hosts []Host

// LoadHosts reads lines of the form "HOST ROLE [RACK [ZONE]]". "#" starts a comment.
func LoadHosts(path string) (hosts Hosts, _ error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	for i, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), "\n") {
		line, _, _ = strings.Cut(line, "#")
		if fields := strings.Fields(line); len(fields) > 0 {
			if hosts, err = hosts.appendHost(fields); err != nil {
				return nil, fmt.Errorf("%s: line %d: %w", path, i+1, err)
			}
		}
	}
	for _, role := range []Role{roleData, roleGenerator} {
		if len(hosts.filterByRole(role)) == 0 {
			return nil, fmt.Errorf("%s: no host has the role %s, expected at least one", path, role)
		}
	}
	return hosts, nil
}

func (h Hosts) appendHost(fields []string) (Hosts, error) {
	if len(fields) < 2 || len(fields) > 4 {
		return nil, fmt.Errorf("found %q, expected HOST ROLE [RACK [ZONE]] separated by spaces",
			strings.Join(fields, " "))
	}
	fields = append(fields, "", "")
	host := Host{Name: fields[0], Role: Role(strings.ToLower(fields[1])), Rack: fields[2], Zone: fields[3]}
	isNode := host.Role == roleData || host.Role == roleControl
	switch {
	case !namePattern.MatchString(host.Name):
		return nil, fmt.Errorf("host is %q, expected a DNS name or IPv4 address without a user or port", host.Name)
	case !isNode && host.Role != roleGenerator && host.Role != roleBackup:
		return nil, fmt.Errorf("role is %q, expected data, control, generator or backup", fields[1])
	case isNode && host.Rack == "":
		return nil, fmt.Errorf("%s node %s has no rack", host.Role, host.Name)
	case h.findIndex(host.Name) >= 0:
		return nil, fmt.Errorf("host %s is listed twice", host.Name)
	case host.Role == roleBackup && len(h.filterByRole(roleBackup)) > 0:
		return nil, fmt.Errorf("%s is a second backup host, expected at most one", host.Name)
	}
	return append(h, host), nil
}

func (h Hosts) findIndex(name string) int {
	return slices.IndexFunc(h, func(host Host) bool { return strings.EqualFold(host.Name, name) })
}

func (h Hosts) filterByRole(roles ...Role) Hosts {
	return slices.DeleteFunc(slices.Clone(h), func(host Host) bool { return !slices.Contains(roles, host.Role) })
}

// groupDataNodesByRack orders the racks by their first line.
func (h Hosts) groupDataNodesByRack() []Hosts {
	return h.filterByRole(roleData).groupByDomain(func(host Host) string { return host.Rack })
}

// groupNodesByZone includes the control nodes, and orders the zones by their first line.
func (h Hosts) groupNodesByZone() []Hosts {
	return h.filterByRole(roleData, roleControl).groupByDomain(func(host Host) string { return host.Zone })
}

// groupByDomain omits the hosts for which getName returns "".
func (h Hosts) groupByDomain(getName func(Host) string) (groups []Hosts) {
	for _, host := range h {
		if getName(host) == "" {
			continue
		}
		index := slices.IndexFunc(groups, func(group Hosts) bool {
			return routing.IsSameDomain(getName(group[0]), getName(host))
		})
		if index < 0 {
			index, groups = len(groups), append(groups, nil)
		}
		groups[index] = append(groups[index], host)
	}
	return groups
}

// Coordinator returns the first generator.
func (h Hosts) Coordinator() Host { return h.filterByRole(roleGenerator)[0] }

// ListNames returns the name of each host.
func (h Hosts) ListNames() (names []string) {
	for _, host := range h {
		names = append(names, host.Name)
	}
	return names
}

func (h Hosts) listAddresses(port int) (addresses []string) {
	for _, host := range h {
		addresses = append(addresses, host.formatAddress(port))
	}
	return addresses
}

func (h Host) formatAddress(port int) string { return net.JoinHostPort(h.Name, strconv.Itoa(port)) }

func (h Host) isLoopback() bool { return net.ParseIP(h.Name).IsLoopback() }

// formatListenAddress lets loopback hosts share a machine and its port numbers.
func (h Host) formatListenAddress(port int) string {
	if h.isLoopback() {
		return h.formatAddress(port)
	}
	return net.JoinHostPort("0.0.0.0", strconv.Itoa(port))
}
