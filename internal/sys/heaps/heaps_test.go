package heaps

import (
	"math/rand/v2"
	"testing"
)

type item struct{ key, index int }

func (i *item) Before(other *item) bool { return i.key < other.key }
func (i *item) MovedTo(index int)       { i.index = index }

func TestElementsStayInOrderAndKnowTheirIndex(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var h []*item
	var items [50]*item
	size := 0
	for step := range 5000 {
		switch n := random.IntN(len(items)); {
		case items[n] == nil:
			items[n] = &item{key: random.IntN(20)}
			Push(&h, items[n])
			size++
		case random.IntN(2) == 0:
			items[n].key = random.IntN(20)
			Fix(&h, items[n].index)
		default:
			Remove(&h, items[n].index)
			items[n] = nil
			size--
		}
		if len(h) != size {
			t.Fatalf("step %d: %d elements, want %d", step, len(h), size)
		}
		for _, it := range items {
			if it != nil && (h[it.index] != it || it.Before(h[(it.index-1)/2])) {
				t.Fatalf("step %d: %+v is out of place", step, *it)
			}
		}
	}
}
