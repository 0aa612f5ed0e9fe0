// Package heaps keeps a slice as a binary heap whose elements know their own
// index, so that any of them can be moved or removed without a search.
package heaps

import "container/heap"

// An Element should be a pointer, or each Push allocates.
type Element[E any] interface {
	Before(other E) bool
	MovedTo(index int)
}

// Push adds an element.
func Push[S ~[]E, E Element[E]](h *S, e E) { heap.Push(adapter[S, E]{h}, e) }

// Remove takes out the element at an index.
func Remove[S ~[]E, E Element[E]](h *S, index int) { heap.Remove(adapter[S, E]{h}, index) }

// Fix restores the order after the element at an index has changed.
func Fix[S ~[]E, E Element[E]](h *S, index int) { heap.Fix(adapter[S, E]{h}, index) }

type adapter[S ~[]E, E Element[E]] struct{ h *S }

func (a adapter[S, E]) Len() int           { return len(*a.h) }
func (a adapter[S, E]) Less(i, j int) bool { return (*a.h)[i].Before((*a.h)[j]) }

func (a adapter[S, E]) Swap(i, j int) {
	h := *a.h
	h[i], h[j] = h[j], h[i]
	h[i].MovedTo(i)
	h[j].MovedTo(j)
}

func (a adapter[S, E]) Push(x any) {
	e := x.(E)
	e.MovedTo(len(*a.h))
	*a.h = append(*a.h, e)
}

func (a adapter[S, E]) Pop() any {
	last := len(*a.h) - 1
	clear((*a.h)[last:])
	*a.h = (*a.h)[:last]
	return nil
}
