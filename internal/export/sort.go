package export

import (
	"bufio"
	"bytes"
	"container/heap"
	"slices"
)

// A sorter sorts any number of lines by their bytes, in bounded memory: it
// spills sorted runs, and merges those of a level into one of the next.
type sorter struct {
	job    *job
	files  *fileSet
	text   []byte
	lines  []span     // in text
	levels [][]*spill // fewer than fanIn runs in each
}

type span struct{ start, end uint32 }

// add takes a copy of a line, which holds no newline.
func (s *sorter) add(line []byte) error {
	start := len(s.text)
	s.text = append(s.text, line...)
	s.lines = append(s.lines, span{uint32(start), uint32(len(s.text))})
	if len(s.text) < s.job.sizes.sortBytes {
		return nil
	}
	return s.spill(0, s.drain)
}

// drain yields the lines in memory, sorted, and forgets them.
func (s *sorter) drain(yield func([]byte) error) error {
	slices.SortFunc(s.lines, func(a, b span) int { return bytes.Compare(s.text[a.start:a.end], s.text[b.start:b.end]) })
	for _, line := range s.lines {
		if err := yield(s.text[line.start:line.end]); err != nil {
			return err
		}
		if err := s.job.yield(); err != nil {
			return err
		}
	}
	s.text, s.lines = s.text[:0], s.lines[:0]
	return nil
}

// spill adds a run of sorted lines to a level.
func (s *sorter) spill(level int, sorted func(yield func([]byte) error) error) error {
	run := &spill{files: s.files}
	if err := writeLines(run, sorted); err != nil {
		return err
	}
	if level == len(s.levels) {
		s.levels = append(s.levels, nil)
	}
	runs := append(s.levels[level], run)
	if s.levels[level] = runs; len(runs) < s.job.sizes.fanIn {
		return nil
	}
	s.levels[level] = nil
	return s.spill(level+1, func(yield func([]byte) error) error { return s.merge(runs, yield) })
}

func writeLines(to *spill, lines func(yield func([]byte) error) error) error {
	w := bufio.NewWriter(to)
	err := lines(func(line []byte) error {
		w.Write(line) // Its error sticks.
		return w.WriteByte('\n')
	})
	if err != nil {
		return err
	}
	return w.Flush()
}

// each yields every line in order, valid until the next. It may be called once.
func (s *sorter) each(yield func([]byte) error) error {
	if len(s.levels) == 0 {
		return s.drain(yield)
	}
	if err := s.spill(0, s.drain); err != nil {
		return err
	}
	s.text, s.lines = nil, nil
	return s.merge(slices.Concat(s.levels...), yield)
}

// merge yields the lines of runs in order, and then frees them.
func (s *sorter) merge(runs []*spill, yield func([]byte) error) error {
	var heads runHeap
	for _, run := range runs {
		defer s.files.close(run)
		if lines := run.scanner(run.size); lines.Scan() {
			heads = append(heads, lines)
		} else if lines.Err() != nil {
			return lines.Err()
		}
	}
	for heap.Init(&heads); len(heads) > 0; {
		least := heads[0]
		if err := yield(least.Bytes()); err != nil {
			return err
		}
		if least.Scan() {
			heap.Fix(&heads, 0)
		} else {
			heap.Pop(&heads)
		}
		if err := least.Err(); err != nil {
			return err
		}
		if err := s.job.yield(); err != nil {
			return err
		}
	}
	return nil
}

// runHeap orders runs by the line that each is at.
type runHeap []*bufio.Scanner

func (h runHeap) Len() int           { return len(h) }
func (h runHeap) Less(i, j int) bool { return bytes.Compare(h[i].Bytes(), h[j].Bytes()) < 0 }
func (h runHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *runHeap) Push(run any)      { *h = append(*h, run.(*bufio.Scanner)) }
func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
