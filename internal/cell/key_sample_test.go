package cell

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

func TestLoadSample_ChooseParts(t *testing.T) {
	listKeys := func(first, count int) (keys []string) {
		for i := range count {
			keys = append(keys, fmt.Sprintf("%03d", first+i))
		}
		return keys
	}
	uniform := listKeys(100, 120)
	oneHotKey := slices.Repeat([]string{"150"}, 100)
	halfOnOneKey := slices.Sorted(slices.Values(slices.Concat(uniform, slices.Repeat([]string{"100"}, 120))))
	for name, test := range map[string]struct {
		earlierKeys, laterKeys []string
		cellCount              int
		// coldKeys each stand for a gigabyte of data without calls.
		coldKeys, expected []string
	}{
		"halves":              {uniform, uniform, 2, nil, []string{"16-"}},
		"quarters":            {uniform, uniform, 4, nil, []string{"13-16", "16-19", "19-"}},
		"cold data above":     {uniform, uniform, 3, []string{"900"}, []string{"-14", "14-18"}},
		"cold data around":    {uniform, uniform, 2, []string{"000", "900"}, []string{"13-19"}},
		"half on a key":       {halfOnOneKey, halfOnOneKey, 2, nil, []string{"101-"}},
		"fewer parts":         {halfOnOneKey, halfOnOneKey, 8, nil, []string{"-101", "101-13", "13-19"}},
		"one hot key":         {oneHotKey, oneHotKey, 4, nil, nil},
		"ascending keys":      {uniform, listKeys(220, 120), 4, nil, nil},
		"descending keys":     {listKeys(220, 120), uniform, 4, nil, nil},
		"a sample of one key": {uniform[:1], uniform, 2, nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			sample := loadSample{routing.SingleKeySpan(routing.Key{1}), test.earlierKeys, test.laterKeys}
			parts, err := sample.chooseParts(test.cellCount, func(span routing.Span) (size uint64, _ error) {
				for _, key := range test.coldKeys {
					if span.Contains(routing.Position{Key: span.First, ObjectKey: key}) {
						size += 1 << 30
					}
				}
				return size, nil
			})
			require.NoError(t, err)
			var actual []string
			for _, part := range parts {
				actual = append(actual, part.StartKey+"-"+part.EndKey)
			}
			require.Equal(t, test.expected, actual)
		})
	}
}

func TestLoadSample_ChooseTail(t *testing.T) {
	lower, upper := slices.Repeat([]string{"a"}, 20), slices.Repeat([]string{"b"}, 20)
	for name, test := range map[string]struct {
		laterKeys []string
		tailSize  uint64
		expected  string
	}{
		"ascending at the end":    {upper, 1, "b"},
		"ascending in the middle": {upper, 50, ""},
		"the same keys":           {lower, 1, ""},
	} {
		sample := loadSample{routing.SingleKeySpan(routing.Key{1}), lower, test.laterKeys}
		actual, err := sample.chooseTail(func(span routing.Span) (uint64, error) {
			if span.IsPartial() {
				return test.tailSize, nil
			}
			return 100, nil
		})
		require.NoError(t, err)
		require.Equal(t, test.expected, actual, name)
	}
}
