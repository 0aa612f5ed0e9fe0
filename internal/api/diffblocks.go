package api

// A DiffBlock is some rows of a Diff that follow each other.
type DiffBlock struct {
	Rows   []DiffRow
	Folded bool // They are the same in both texts, and far from any that is not.
}

// Blocks divides the rows into those that a reader wants to see, which include so many on each side of a change, and the rest.
func (d Diff) Blocks(context int) (blocks []DiffBlock) {
	distance := make([]int, len(d.Rows)) // to the nearest change
	for i, far := 0, context; i < len(d.Rows); i++ {
		if far++; d.Rows[i].Kind != RowSame {
			far = 0
		}
		distance[i] = far
	}
	for i := len(d.Rows) - 2; i >= 0; i-- {
		distance[i] = min(distance[i], distance[i+1]+1)
	}
	for i, row := range d.Rows {
		if folded := distance[i] > context; i == 0 || blocks[len(blocks)-1].Folded != folded {
			blocks = append(blocks, DiffBlock{Folded: folded})
		}
		last := &blocks[len(blocks)-1]
		last.Rows = append(last.Rows, row)
	}
	return blocks
}
