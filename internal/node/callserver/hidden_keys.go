package callserver

import (
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// getVisibility returns nil unless the client's certificate is limited to some accounts.
func (c *connection) getVisibility(routingMap *routing.Map) *routing.Visibility {
	if accounts := c.caller.identity.Accounts; c.visibility == nil && len(accounts) > 0 && routingMap != nil {
		c.visibility = new(routing.NewVisibility(routingMap.Hasher(), accounts))
	}
	return c.visibility
}

// hideOtherAccounts removes the boundaries that a reply can have, because an owned span can begin or end
// inside another account's bucket. Without a proof, the destination of a move waits for its source.
func hideOtherAccounts(reply *callpb.Reply, visibility routing.Visibility) {
	trimSpan := func(message *cellindexv1.Span) *cellindexv1.Span {
		if span, err := routing.ParseSpan(message); err == nil {
			if trimmed, isLeft := visibility.TrimSpan(span); isLeft {
				return trimmed.Proto()
			}
		}
		return nil
	}
	if reply.Span != nil {
		reply.Span = trimSpan(reply.Span)
	}
	if reply.Error.GetRedirect() == nil {
		return
	}
	reply.Error = reply.Error.CloneVT()
	redirect := reply.Error.Redirect
	redirect.Span = trimSpan(redirect.Span)
	isHidden := func(span *cellindexv1.Span) bool { return !visibility.ShowsSpan(span) }
	if slices.ContainsFunc(ownership.ListProofSpans(redirect.Proof), isHidden) {
		redirect.Proof = nil
	}
}
