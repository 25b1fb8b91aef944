package dedup

import (
	"bytes"
	"math/bits"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// mapLayout locates the maps of a message at any depth. Their entries are encoded in random order.
type mapLayout struct {
	mapFields []protowire.Number
	// nestedLayouts has the fields whose messages contain a map. It is nil if there are none.
	nestedLayouts map[protowire.Number]mapLayout
}

// newMapLayout requires a message that does not contain itself.
func newMapLayout(message protoreflect.MessageDescriptor) (layout mapLayout) {
	for i := range message.Fields().Len() {
		switch field := message.Fields().Get(i); {
		case field.IsMap():
			layout.mapFields = append(layout.mapFields, field.Number())
		case field.Message() != nil:
			if nested := newMapLayout(field.Message()); nested.mapFields != nil || nested.nestedLayouts != nil {
				if layout.nestedLayouts == nil {
					layout.nestedLayouts = map[protowire.Number]mapLayout{}
				}
				layout.nestedLayouts[field.Number()] = nested
			}
		}
	}
	return layout
}

// sortNestedMaps sorts, in place, the entries of each map in the messages that fields contain.
func (l mapLayout) sortNestedMaps(fields []byte) {
	for l.nestedLayouts != nil && len(fields) > 0 {
		number, _, tagSize := protowire.ConsumeTag(fields)
		_, _, size := protowire.ConsumeField(fields)
		if nested, hasMap := l.nestedLayouts[number]; hasMap {
			message, _ := protowire.ConsumeBytes(fields[tagSize:])
			nested.sortMaps(message)
			nested.sortNestedMaps(message)
		}
		fields = fields[size:]
	}
}

// sortMaps sorts the entries of each map of fields in place. The entries of one map must be adjacent.
func (l mapLayout) sortMaps(fields []byte) {
	for len(fields) > 0 {
		number, _, size := protowire.ConsumeField(fields)
		if slices.Contains(l.mapFields, number) {
			size = sortEntries(fields, number)
		}
		fields = fields[size:]
	}
}

// sortEntries sorts the leading fields that have mapField as their number, and returns their total size.
func sortEntries(fields []byte, mapField protowire.Number) (totalSize int) {
	entries := make([][]byte, 0, 16)
	for {
		number, _, size := protowire.ConsumeField(fields[totalSize:])
		if size < 0 || number != mapField {
			break
		}
		entries = append(entries, fields[totalSize:totalSize+size])
		totalSize += size
	}
	slices.SortFunc(entries, bytes.Compare)
	copy(fields, slices.Concat(entries...))
	return totalSize
}

// methodLayout names the fields of a request message that are not hashed in order.
type methodLayout struct {
	deadlineField, historyField, partitionField protowire.Number
	mapLayout
}

// methodLayouts is keyed by the field numbers of the Request envelope.
var methodLayouts = sync.OnceValue(func() map[protowire.Number]methodLayout {
	layouts := map[protowire.Number]methodLayout{}
	methods := (*cellindexv1.Request)(nil).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	for i := range methods.Len() {
		layout := methodLayout{mapLayout: newMapLayout(methods.Get(i).Message())}
		fields := methods.Get(i).Message().Fields()
		for j := range fields.Len() {
			switch field := fields.Get(j); field.Name() {
			case "commit_deadline":
				layout.deadlineField = field.Number()
			case "history_id":
				layout.historyField = field.Number()
			case "partition_key":
				layout.partitionField = field.Number()
			}
		}
		layouts[methods.Get(i).Number()] = layout
	}
	return layouts
})

// computeFingerprint modifies envelope. Fingerprints are stored, so that of a request must never change.
func computeFingerprint(envelope []byte) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	method, _, tagSize := protowire.ConsumeTag(envelope)
	fields, _ := protowire.ConsumeBytes(envelope[tagSize:])
	layout := methodLayouts()[method]
	layout.sortNestedMaps(fields)
	ordered, unordered := uint64(method), uint64(0)
	for {
		number, _, size := protowire.ConsumeField(fields)
		switch {
		case size < 0:
			return ordered + unordered
		case slices.Contains(layout.mapFields, number):
			unordered += xxhash.Sum64(fields[:size])
		case number != layout.deadlineField && number != layout.historyField && number != layout.partitionField:
			ordered = bits.RotateLeft64(ordered*oddMultiplier, 31) + xxhash.Sum64(fields[:size])
		}
		fields = fields[size:]
	}
}
