package cli

import (
	"encoding/csv"
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

// choiceValue is a pflag.Value that accepts one of a fixed set of strings.
type choiceValue struct {
	target  *string
	choices []string
}

// newChoiceValue sets *target to the first choice, which is the default.
func newChoiceValue(target *string, choices ...string) choiceValue {
	*target = choices[0]
	return choiceValue{target, choices}
}

func (v choiceValue) String() string { return *v.target }
func (v choiceValue) Type() string   { return strings.Join(v.choices, "|") }

func (v choiceValue) Set(text string) error {
	if !slices.Contains(v.choices, text) {
		return fmt.Errorf("expected %s", strings.Join(v.choices, " or "))
	}
	*v.target = text
	return nil
}

// byteSize is a pflag.Value for sizes such as 512MiB. Use it as
// flags.Var((*byteSize)(&sizeBytes), ...).
type byteSize int64

func (s *byteSize) Type() string { return "SIZE" }

func (s *byteSize) String() string {
	if *s == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(*s))
}

// sizePattern separates a decimal number from its unit.
var sizePattern = regexp.MustCompile(`^([0-9]*\.?[0-9]*)\s*([a-zA-Z]*)\s*$`)

// Set computes exactly: with humanize's floating point, 4.1MB is 4,099,999. It rounds a multiple of a unit down.
func (s *byteSize) Set(text string) error {
	invalid := fmt.Errorf("size is %q, expected a value such as 512MiB or 1.5GiB", text)
	match := sizePattern.FindStringSubmatch(text)
	if match == nil {
		return invalid
	}
	number, isNumber := new(big.Rat).SetString(match[1])
	unit, err := humanize.ParseBigBytes("1" + match[2])
	if !isNumber || err != nil || (unit.BitLen() == 1 && !number.IsInt()) {
		return invalid
	}
	size := new(big.Int).Quo(new(big.Int).Mul(number.Num(), unit), number.Denom())
	if !size.IsInt64() {
		return invalid
	}
	*s = byteSize(size.Int64())
	return nil
}

// nonEmptyString is a flag whose absence widens a command, so an unset shell variable must not count as absent.
type nonEmptyString string

func (s *nonEmptyString) Type() string   { return "string" }
func (s *nonEmptyString) String() string { return string(*s) }

func (s *nonEmptyString) Set(text string) error {
	if text == "" {
		return errors.New("expected a value that is not empty")
	}
	*s = nonEmptyString(text)
	return nil
}

// pairsValue is a repeatable flag for NAME=VALUE,... Unlike pflag's, it drops no quotation mark or line.
type pairsValue map[string]string

func (*pairsValue) Type() string   { return "NAME=VALUE,..." }
func (*pairsValue) String() string { return "" }

func (v *pairsValue) Set(text string) error {
	pairs, err := splitPairs(text)
	if *v == nil {
		*v = pairsValue{}
	}
	for _, pair := range pairs {
		name, value, isPair := strings.Cut(pair, "=")
		if !isPair {
			return fmt.Errorf("an element is %q, expected NAME=VALUE", pair)
		}
		(*v)[name] = value
	}
	return err
}

func splitPairs(text string) ([]string, error) {
	switch startsWithQuote := strings.HasPrefix(text, `"`); {
	case !startsWithQuote && strings.Count(text, "=") == 1:
		return []string{text}, nil
	case !startsWithQuote && !strings.Contains(text, `,"`):
		return strings.Split(text, ","), nil
	case strings.ContainsAny(text, "\r\n"): // encoding/csv drops some of them.
		return nil, errors.New("a list with quoted pairs has a line break; pass that pair unquoted, in its own flag")
	default:
		return csv.NewReader(strings.NewReader(text)).Read()
	}
}
