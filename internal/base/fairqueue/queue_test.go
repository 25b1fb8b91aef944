package fairqueue

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func pushRepeatedly(queue *Queue[string], key string, count int) {
	for range count {
		queue.Push(key, key)
	}
}

// drainQueue returns the items in the order in which they are served. costs defaults to 1.
func drainQueue(queue *Queue[string], costs map[string]int) (order string) {
	for queue.Ready() {
		item, flow := queue.Pop()
		flow.SkipTurns(max(costs[item]-1, 0))
		queue.Release(flow)
		order += item
	}
	return order
}

func TestQueue_AlternatesBetweenFlows(t *testing.T) {
	queue := New[string](1)
	pushRepeatedly(queue, "a", 5)
	pushRepeatedly(queue, "b", 2)
	pushRepeatedly(queue, "c", 1)
	require.Equal(t, "abcabaaa", drainQueue(queue, nil))
}

func TestQueue_ServesExpensiveItemsLessOften(t *testing.T) {
	queue := New[string](8)
	pushRepeatedly(queue, "a", 4)
	pushRepeatedly(queue, "b", 6)
	require.Equal(t, "abbbabbbaa", drainQueue(queue, map[string]int{"a": 3}))
}

func TestQueue_MatchesModel(t *testing.T) {
	const flowCount, initialLimit = 3, 2
	type modelFlow struct {
		waiting            []int
		activeCount, limit int
		actual             *Flow[int]
	}
	rapid.Check(t, func(t *rapid.T) {
		queue := New[int](initialLimit)
		var model [flowCount]modelFlow
		itemCount, handles := 0, map[int]Handle{}
		drawActiveFlow := func(t *rapid.T) *modelFlow {
			flow := &model[rapid.IntRange(0, flowCount-1).Draw(t, "key")]
			if flow.activeCount == 0 {
				t.Skip("flow has no active item")
			}
			return flow
		}
		t.Repeat(map[string]func(*rapid.T){
			"push": func(t *rapid.T) {
				key := rapid.IntRange(0, flowCount-1).Draw(t, "key")
				itemCount++
				handles[itemCount*flowCount+key] = queue.Push(strconv.Itoa(key), itemCount*flowCount+key)
				model[key].waiting = append(model[key].waiting, itemCount*flowCount+key)
			},
			"pop": func(t *rapid.T) {
				if !queue.Ready() {
					t.Skip("no flow is ready")
				}
				item, actual := queue.Pop()
				flow := &model[item%flowCount]
				require.Equal(t, flow.waiting[0], item)
				require.Less(t, flow.activeCount, flow.limit)
				flow.waiting, flow.activeCount, flow.actual = flow.waiting[1:], flow.activeCount+1, actual
			},
			"release": func(t *rapid.T) {
				flow := drawActiveFlow(t)
				flow.activeCount--
				queue.Release(flow.actual)
			},
			"return": func(t *rapid.T) {
				flow := drawActiveFlow(t)
				key, _ := strconv.Atoi(flow.actual.key)
				itemCount++
				flow.waiting = slices.Insert(flow.waiting, 0, itemCount*flowCount+key)
				flow.activeCount--
				handles[flow.waiting[0]] = queue.Return(flow.actual, flow.waiting[0])
			},
			"set limit": func(t *rapid.T) {
				flow := drawActiveFlow(t)
				flow.limit = rapid.IntRange(1, 4).Draw(t, "limit")
				queue.SetLimit(flow.actual.key, flow.limit)
			},
			"remove one": func(t *rapid.T) {
				key := rapid.IntRange(0, flowCount-1).Draw(t, "key")
				flow := &model[key]
				if len(flow.waiting) == 0 {
					t.Skip("flow has no waiting item")
				}
				index := rapid.IntRange(0, len(flow.waiting)-1).Draw(t, "index")
				queue.Remove(strconv.Itoa(key), handles[flow.waiting[index]])
				flow.waiting = slices.Delete(flow.waiting, index, index+1)
			},
			"remove": func(*rapid.T) {
				isEven := func(item int) bool { return item%2 == 0 }
				queue.RemoveFunc(isEven)
				for key := range model {
					model[key].waiting = slices.DeleteFunc(model[key].waiting, isEven)
				}
			},
			"": func(t *rapid.T) {
				expectedLength, expectedFlowCount, expectedReady := 0, 0, false
				for key := range model {
					flow := &model[key]
					if len(flow.waiting)+flow.activeCount == 0 {
						flow.limit = initialLimit
					} else {
						expectedFlowCount++
					}
					expectedLength += len(flow.waiting)
					expectedReady = expectedReady || len(flow.waiting) > 0 && flow.activeCount < flow.limit
					_, waitingCount := queue.Peek(strconv.Itoa(key))
					require.Equal(t, len(flow.waiting), waitingCount)
				}
				require.Equal(t, expectedLength, queue.Len())
				require.Equal(t, expectedReady, queue.Ready())
				require.Len(t, queue.flows, expectedFlowCount)
			},
		})
	})
}
