package security

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// hiddenKey replaces an object key that a caller may not see.
const hiddenKey = "hidden"

// quotedTextPattern matches a Go string literal, even a truncated one, with any word that marks it as a name.
var quotedTextPattern = regexp.MustCompile(`(?s)(\b(?:account|bucket|node|region) )?"(?:[^"\\]|\\.?)*"?`)

// SeesAllKeys reports whether i may see the object keys of every account.
func (i Identity) SeesAllKeys() bool { return i.Authorize(AccessData) == nil && len(i.Accounts) == 0 }

// HideObjectKeys returns a copy of a status, an operation or a move without the object keys that bound partitions.
// Messages quote every key, so it also hides each quoted text that is not marked as a name.
func HideObjectKeys[M proto.Message](message M) M {
	copied := proto.CloneOf(message)
	hideFields(copied.ProtoReflect())
	return copied
}

func hideFields(message protoreflect.Message) {
	for field, value := range message.Range {
		switch {
		case field.IsMap(): // No such message has a map with text.
		case field.IsList():
			for list, index := value.List(), 0; index < list.Len(); index++ {
				list.Set(index, hideValue(field, list.Get(index)))
			}
		default:
			message.Set(field, hideValue(field, value))
		}
	}
}

func hideValue(field protoreflect.FieldDescriptor, value protoreflect.Value) protoreflect.Value {
	if field.Kind() == protoreflect.MessageKind {
		hideFields(value.Message())
	}
	switch name := string(field.Name()); {
	case field.Kind() != protoreflect.StringKind, strings.HasSuffix(name, "account"), name == "subject":
		return value
	case name == "boundary", name == "key", strings.HasSuffix(name, "_key"):
		return protoreflect.ValueOfString(hiddenKey)
	default:
		return protoreflect.ValueOfString(hideQuotedText(value.String()))
	}
}

func hideQuotedText(text string) string {
	return quotedTextPattern.ReplaceAllStringFunc(text, func(match string) string {
		if !strings.HasPrefix(match, `"`) {
			return match
		}
		return `"` + hiddenKey + `"`
	})
}

// needsHiddenKeys reports whether a call observes the region, and its caller may not list the objects.
func needsHiddenKeys(ctx context.Context, fullMethod string) bool {
	return slices.Contains(RequiredPermissions(fullMethod), Observe) && !IdentifyCaller(ctx).SeesAllKeys()
}

// omitHandoff removes from the redirect in err, if it has one, what can name the keys of other accounts.
func omitHandoff(ctx context.Context, err error) error {
	failure, _ := errors.AsType[*cellindexv1.Error](err)
	if failure.GetRedirect() == nil || IdentifyCaller(ctx).SeesAllKeys() {
		return err
	}
	failure = failure.CloneVT()
	failure.Redirect.Span, failure.Redirect.Proof = nil, nil
	return failure
}
