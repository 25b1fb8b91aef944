package node

import (
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/node/diskspace"
	"github.com/vokara/cellindex/internal/node/gossip"
	"github.com/vokara/cellindex/internal/node/liveness"
	"github.com/vokara/cellindex/internal/node/markwitness"
	"github.com/vokara/cellindex/internal/node/replicahost"
	"github.com/vokara/cellindex/internal/node/replicarecovery"
	"github.com/vokara/cellindex/internal/node/termstart"
	"github.com/vokara/cellindex/internal/node/witness"
)

// hostService combines the parts that implement peerpb.HostServiceServer. It embeds no
// default implementation, so a method that no part has fails to compile.
type hostService struct {
	peerpb.UnsafeHostServiceServer
	*replicahost.Host
	*replicarecovery.Service
	*termstart.Store
	*markwitness.Server
	*liveness.Prober
	*diskspace.Monitor
	wallClockServer
}

func (n *Node) openHostService(peers *gossip.PeerTable) {
	witnessedMarks := witness.OpenMarkStore(n.config.FS, n.directory.Path(), n.config.Logger)
	n.closeOnExit(witnessedMarks)
	n.runInBackground(witnessedMarks.Run)
	n.termStarts = termstart.Open(termstart.Config{
		Directory: n.directory, Maps: n.maps, Pool: n.pool, Logger: n.config.Logger,
	})
	n.hostService = hostService{
		Host: n.host,
		Service: &replicarecovery.Service{
			WithLockedCell: n.host.WithLockedCell,
			ListTermStarts: n.termStarts.ListTermStarts,
			InspectReplica: cell.InspectReplica,
			Directory:      n.directory,
			Engine:         n.engine,
			Logger:         n.config.Logger,
		},
		Store:   n.termStarts,
		Server:  &markwitness.Server{Directory: n.directory, Marks: witnessedMarks},
		Prober:  &liveness.Prober{Directory: n.directory, Pool: n.pool, Peers: peers, ListPeers: n.host.ListPeers},
		Monitor: n.disk,

		wallClockServer: wallClockServer{n.directory, n.config.WallClock},
	}
}
