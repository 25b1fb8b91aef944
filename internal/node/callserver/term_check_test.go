package callserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

type fixedTermCell struct {
	fakeCell
	term *replica.TermState
}

func (f *fixedTermCell) TermState() *replica.TermState { return f.term }

func TestTermCheck_DescribesOnlyAVoterWithALeader(t *testing.T) {
	hosted := &fixedTermCell{term: &replica.TermState{
		Incarnation: 2, Term: 3, ReplicaID: 4, Voters: []uint64{1, 4, 6}, DescriptorVersion: 5,
	}}
	findCell := func(routing.CellID) CellReplica { return hosted }
	server := &Server{config: Config{Loop: scheduling.NewLoop(), FindCell: findCell}}
	check := &call{}
	server.describeHostedVoter(check)
	require.Nil(t, check.reply.Voter)

	hosted.term.Leader = &peerpb.Member{ReplicaId: 1}
	require.Zero(t, testing.AllocsPerRun(10, func() { server.describeHostedVoter(check) }))
	expected := &callpb.VoterState{Incarnation: 2, Term: 3, DescriptorVersion: 5, VoterCount: 3, ReplicaId: 4}
	require.True(t, expected.EqualVT(check.reply.Voter), "actual: %v", check.reply.Voter)
}

func TestServer_ReportsASaturatedLoopInResultsAndTermChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, replies := startTestNodeOn(t, transporttest.NewNetwork(), nil), make(replyChannel, 1)
		dialer := transport.Dialer{Network: node.network, TLS: node.newClientConfig(security.RoleFrontend).GetTLS}
		stream := dialer.OpenStream(node.address, callpb.Protocol, replies)
		defer stream.Close()
		requireSaturation := func(expected bool) {
			for _, message := range []*callpb.Call{
				{Cell: 1, Request: newGet("acme").Envelope(), TimeoutMilliseconds: 1000},
				{Cell: 1, Kind: callpb.Call_TERM_CHECK},
			} {
				require.NoError(t, stream.Send(message))
				require.Equal(t, expected, (<-replies).Saturated, "kind %v", message.Kind)
			}
		}
		requireSaturation(false)

		loop, endTime := node.server.config.Loop, time.Now().Add(time.Second)
		var repeat func()
		repeat = func() {
			if time.Sleep(time.Millisecond); time.Now().Before(endTime) {
				loop.Post(repeat)
			}
		}
		for range 10 * scheduling.GetCoreCount() {
			loop.Post(repeat)
		}
		time.Sleep(time.Second / 2)
		requireSaturation(true)
		time.Sleep(time.Second)
	})
}
