package devcluster

import (
	"os"
	"strings"
)

// CloneNodes copies the data directories of the stopped nodes. It returns processes
// that run the copies under the same names on other ports, which the caller starts and stops.
func (r *Region) CloneNodes() ([]*Process, error) {
	reservation, err := reservePorts(0, len(r.Nodes))
	if err != nil {
		return nil, err
	}
	r.ports = append(r.ports, reservation)
	clones := make([]*Process, len(r.Nodes))
	var addressPairs []string
	for i, node := range r.Nodes {
		clones[i] = &Process{
			Name:          node.Name,
			Address:       formatAddress(reservation.firstPort + i),
			DataDirectory: node.DataDirectory + "-clone",
			LogFile:       r.getPath("logs", node.Name+"-clone.log"),
			logger:        node.logger,
		}
		addressPairs = append(addressPairs, node.Address, clones[i].Address)
		if err := os.CopyFS(clones[i].DataDirectory, os.DirFS(node.DataDirectory)); err != nil {
			return nil, err
		}
	}
	addresses := strings.NewReplacer(addressPairs...)
	for i, clone := range clones {
		for _, argument := range r.Nodes[i].Command {
			clone.Command = append(clone.Command, addresses.Replace(argument))
		}
		clone.Command = append(clone.Command, "--data-dir", clone.DataDirectory, "--http-listen=")
	}
	return clones, nil
}
