package ownership

import (
	"errors"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// Proto returns the stored form of s.
func (s *State) Proto() *peerpb.Ownership {
	message := &peerpb.Ownership{Cell: uint32(s.Cell), Records: EncodeRecords(s.Records)}
	for _, outgoing := range s.Outgoing {
		message.Outgoing = append(message.Outgoing, &peerpb.OutgoingMove{
			Move:          outgoing.Proto(),
			Phase:         outgoing.Phase,
			FenceSequence: uint64(outgoing.FenceSequence),
			Proof:         outgoing.Proof,
		})
	}
	for _, incoming := range s.Incoming {
		message.Incoming = append(message.Incoming, incoming.Proto())
	}
	for _, canceled := range s.Canceled {
		message.Canceled = append(message.Canceled, &peerpb.CanceledMove{Id: canceled.ID, Reason: canceled.Reason})
	}
	message.Disputes = EncodeDisputes(s.Disputes)
	return message
}

// EncodeDisputes returns the wire form of disputes.
func EncodeDisputes(disputes []Dispute) (messages []*peerpb.Dispute) {
	for _, dispute := range disputes {
		version := dispute.Version
		messages = append(messages, &peerpb.Dispute{
			Record: encodeRecord(dispute.Record), Peer: uint32(dispute.Peer), NextPeer: uint32(dispute.NextPeer),
			HasData: dispute.HasData, IsOffer: dispute.IsOffer, RequiresCopy: dispute.RequiresCopy,
			Version: &peerpb.CopyVersion{
				Owner:       uint32(version.Owner),
				Epoch:       uint64(version.Epoch),
				Incarnation: uint64(version.Incarnation),
				Sequence:    uint64(version.Sequence),
			},
		})
	}
	return messages
}

// ParseDisputes converts the result of EncodeDisputes.
func ParseDisputes(messages []*peerpb.Dispute) ([]Dispute, error) {
	return parseAll(messages, parseDispute)
}

// ParseState converts the stored form of a State.
func ParseState(message *peerpb.Ownership) (*State, error) {
	state := &State{Cell: routing.CellID(message.Cell)}
	var recordsErr, outgoingErr, incomingErr, disputesErr error
	state.Records, recordsErr = parseAll(message.Records, parseRecord)
	state.Outgoing, outgoingErr = parseAll(message.Outgoing, parseOutgoing)
	state.Incoming, incomingErr = parseAll(message.Incoming, ParseMove)
	state.Disputes, disputesErr = ParseDisputes(message.Disputes)
	for _, canceled := range message.Canceled {
		state.Canceled = append(state.Canceled, Cancellation{canceled.Id, canceled.Reason})
	}
	return state, errors.Join(recordsErr, outgoingErr, incomingErr, disputesErr)
}

// Proto returns the wire form of m, including its secret.
func (m Move) Proto() *peerpb.Move {
	return &peerpb.Move{
		Id:             m.ID,
		Span:           m.Span.Proto(),
		Source:         uint32(m.Source),
		Destination:    uint32(m.Destination),
		Epoch:          uint64(m.Epoch),
		BytesPerSecond: m.BytesPerSecond,
		Secret:         m.Secret[:],
	}
}

// ParseMove converts the wire form of a Move.
func ParseMove(message *peerpb.Move) (Move, error) {
	span, err := routing.ParseSpan(message.GetSpan())
	move := Move{
		ID:             message.GetId(),
		Span:           span,
		Source:         routing.CellID(message.GetSource()),
		Destination:    routing.CellID(message.GetDestination()),
		Epoch:          routing.Epoch(message.GetEpoch()),
		BytesPerSecond: message.GetBytesPerSecond(),
	}
	copy(move.Secret[:], message.GetSecret())
	return move, err
}

// Proto returns the wire form of p.
func (p Progress) Proto() *peerpb.MoveProgress {
	return &peerpb.MoveProgress{
		Cursor:         []byte(p.Cursor),
		Sequence:       uint64(p.Sequence),
		CopiedKeyCount: p.CopiedKeyCount,
	}
}

// ParseProgress converts the wire form of a Progress. nil is the zero Progress.
func ParseProgress(message *peerpb.MoveProgress) Progress {
	return Progress{string(message.GetCursor()), Sequence(message.GetSequence()), message.GetCopiedKeyCount()}
}

// Proto returns the wire form of a.
func (a Assignment) Proto() *peerpb.Assignment {
	message := &peerpb.Assignment{Recipient: uint32(a.Recipient), Route: a.Route.Proto()}
	for _, claim := range a.ExpectedClaims {
		message.ExpectedClaims = append(message.ExpectedClaims, claim.Proto())
	}
	return message
}

// ParseAssignment converts the wire form of an Assignment.
func ParseAssignment(message *peerpb.Assignment) (Assignment, error) {
	route, routeErr := routing.ParseRoute(message.Route)
	claims, claimsErr := parseAll(message.ExpectedClaims, routing.ParseRoute)
	return Assignment{routing.CellID(message.Recipient), route, claims}, errors.Join(routeErr, claimsErr)
}

func parseOutgoing(message *peerpb.OutgoingMove) (Outgoing, error) {
	move, err := ParseMove(message.Move)
	return Outgoing{move, message.Phase, Sequence(message.FenceSequence), message.Proof}, err
}

func parseDispute(message *peerpb.Dispute) (Dispute, error) {
	record, err := parseRecord(message.Record)
	stored := message.Version
	version := CopyVersion{
		routing.CellID(stored.GetOwner()),
		routing.Epoch(stored.GetEpoch()),
		Incarnation(stored.GetIncarnation()),
		Sequence(stored.GetSequence()),
	}
	peer, nextPeer := routing.CellID(message.Peer), routing.CellID(message.NextPeer)
	return Dispute{record, peer, nextPeer, Copy{message.HasData, version}, message.IsOffer, message.RequiresCopy}, err
}

// ParseRecords converts the result of EncodeRecords.
func ParseRecords(messages []*peerpb.SpanRecord) ([]Record, error) {
	return parseAll(messages, parseRecord)
}

// EncodeRecords returns the wire form of records.
func EncodeRecords(records []Record) []*peerpb.SpanRecord {
	messages := make([]*peerpb.SpanRecord, len(records))
	for i, record := range records {
		messages[i] = encodeRecord(record)
	}
	return messages
}

func encodeRecord(record Record) *peerpb.SpanRecord {
	return &peerpb.SpanRecord{
		Span:        record.Span.Proto(),
		Cell:        uint32(record.Cell),
		Epoch:       uint64(record.Epoch),
		TimeOffset:  int64(record.TimeOffset),
		SkippedTime: int64(record.SkippedTime),
		ResumeTime:  int64(record.ResumeTime),
		HistoryId:   uint64(record.HistoryID),

		HandoverEpoch:          record.HandoverEpoch,
		Lineage:                int64(record.Lineage),
		LineageResumeTime:      int64(record.LineageResumeTime),
		LostReleaseTime:        int64(record.ReleasedTime),
		LostReleaseElapsedTime: int64(record.ReleasedElapsedTime),
		HasFreedLocations:      record.HasFreedLocations,
	}
}

func parseRecord(message *peerpb.SpanRecord) (Record, error) {
	span, err := routing.ParseSpan(message.Span)
	return Record{
		Span:        span,
		Cell:        routing.CellID(message.Cell),
		Epoch:       routing.Epoch(message.Epoch),
		TimeOffset:  time.Duration(message.TimeOffset),
		SkippedTime: time.Duration(message.SkippedTime),
		ResumeTime:  time.Duration(message.ResumeTime),
		HistoryID:   HistoryID(message.HistoryId),

		HandoverEpoch: message.HandoverEpoch,
		LostReleases: LostReleases{
			Lineage:             time.Duration(message.Lineage),
			LineageResumeTime:   time.Duration(message.LineageResumeTime),
			ReleasedTime:        time.Duration(message.LostReleaseTime),
			ReleasedElapsedTime: time.Duration(message.LostReleaseElapsedTime),
			HasFreedLocations:   message.HasFreedLocations,
		},
	}, err
}

func parseAll[Message, Value any](messages []Message, parse func(Message) (Value, error)) ([]Value, error) {
	var values []Value
	for _, message := range messages {
		value, err := parse(message)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}
