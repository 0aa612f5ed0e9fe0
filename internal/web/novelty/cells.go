package novelty

import "bytes"

// cells are the small numbers that stand alone on a page with a date. A calendar's count its days, and a table of results' do not.
type cells struct {
	hash, last   uint64
	count, jumps int
}

func (c *cells) add(text []byte) {
	digits, _ := nextRun(text, digit)
	n := valueOf(digits)
	if len(digits) != len(bytes.TrimSpace(text)) || n > maxSmall {
		return
	}
	if c.count++; n != c.last+1 {
		c.jumps++
	}
	c.hash, c.last = mix(c.hash, n), n
}

func (c *cells) areData() bool { return c.count >= 4 && 2*c.jumps > c.count }
