package devcluster

// DescriptionFile exists in the data directory once every cell has served.
// Scripts depend on its format.
const DescriptionFile = "region.json"

type regionDescription struct {
	Endpoints      []string          `json:"endpoints"`
	CertsDirectory string            `json:"certs_dir,omitempty"`
	Router         routerDescription `json:"router"`
	Nodes          []nodeDescription `json:"nodes"`
}

type processDescription struct {
	PID     int      `json:"pid"`
	LogFile string   `json:"log_file"`
	Command []string `json:"command"`
}

type routerDescription struct {
	URL string `json:"url"`
	processDescription
}

type nodeDescription struct {
	Name          string `json:"name"`
	Rack          string `json:"rack"`
	Zone          string `json:"zone"`
	Address       string `json:"address"`
	HTTPURL       string `json:"http_url"`
	DataDirectory string `json:"data_dir"`
	ControlOnly   bool   `json:"control_only"`
	processDescription
}

func (p *Process) describe() processDescription {
	return processDescription{p.PID(), p.LogFile, p.Command}
}

func (r *Region) writeDescription() error {
	description := regionDescription{
		Endpoints:      r.Endpoints(),
		CertsDirectory: r.CertsDirectory,
		Router:         routerDescription{r.Router.HTTPURL, r.Router.describe()},
	}
	for _, node := range r.Nodes {
		description.Nodes = append(description.Nodes,
			nodeDescription{
				node.Name, node.Rack, node.Zone, node.Address, node.HTTPURL, node.DataDirectory, node.ControlOnly,
				node.describe(),
			})
	}
	return writeJSON(r.getPath(DescriptionFile), description)
}
