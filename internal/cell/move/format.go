package move

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

var errFormatMismatch = errors.New("the nodes have different move formats")

// CheckFormat refuses a move from a source with sourceVersion to a cell with a replica on
// the node of report. A replica stops at an effect that it does not know, so such a
// move could cost its destination the majority.
func CheckFormat(sourceVersion uint32, report *peerpb.NodeReport) error {
	if report == nil || report.ProtocolVersion == sourceVersion {
		return nil
	}
	return fmt.Errorf("%w: %s has version %d, and the source has version %d; finish the upgrade first",
		errFormatMismatch, report.Name, report.ProtocolVersion, sourceVersion)
}

// checkDestinationFormats precedes each attempt, because nodes are upgraded while a
// move runs. It tolerates a minority of unreachable nodes.
func (s *source) checkDestinationFormats(ctx context.Context) error {
	routingMap := s.config.GetMap()
	if routingMap == nil {
		return errNoRoutingMap
	}
	nodes := routingMap.CellNodes(s.move.Destination)
	reports := fetchNodeReports(ctx, s.config, nodes)
	for _, node := range nodes {
		if err := CheckFormat(peerpb.CurrentProtocol, reports[node.Name]); err != nil {
			return err
		}
	}
	if 2*len(reports) < len(nodes) {
		return fmt.Errorf(
			"%d of the %d nodes of %v have reported their move format, expected at least half",
			len(reports),
			len(nodes),
			s.move.Destination,
		)
	}
	return nil
}

func fetchNodeReports(ctx context.Context, config Config, nodes []routing.Node) map[string]*peerpb.NodeReport {
	sendRequest := func(ctx context.Context, _ routing.Node, connection *grpc.ClientConn) (*peerpb.NodeReport, error) {
		return peerpb.NewNodeServiceClient(connection).GetNodeReport(ctx, &peerpb.GetNodeReportRequest{})
	}
	return peer.CallAll(ctx, config.Pool, nodes, callAttemptTimeout, sendRequest)
}
