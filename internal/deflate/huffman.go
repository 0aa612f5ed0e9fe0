package deflate

import (
	"math/bits"
	"slices"
)

// A code is some bits, with the first to be written lowest.
type code struct {
	bits  uint32
	width uint8
}

func (c code) then(next code) code { return code{c.bits | next.bits<<c.width, c.width + next.width} }

// huffman gives a code of at most maxWidth bits to each symbol that occurs.
func huffman(codes []code, counts []uint16, maxWidth int) {
	leaves := make([]uint32, 0, literalSymbols) // a count above a symbol
	for symbol, count := range counts {
		if count > 0 {
			leaves = append(leaves, uint32(count)<<16|uint32(symbol))
		}
	}
	// Not every reader accepts a code with fewer than two symbols.
	for symbol := 0; len(leaves) < 2; symbol++ {
		if counts[symbol] == 0 {
			leaves = append(leaves, uint32(symbol))
		}
	}
	slices.Sort(leaves)

	clear(codes)
	for width, n := range treeLevels(leaves, maxWidth) {
		for _, leaf := range leaves[len(leaves)-n:] {
			codes[uint16(leaf)].width = uint8(width)
		}
		leaves = leaves[:len(leaves)-n]
	}
	number(codes)
}

// number gives codes the bits that follow from their widths (section 3.2.2).
func number(codes []code) {
	var counts, next [16]uint16
	for _, c := range codes {
		if c.width > 0 {
			counts[c.width]++
		}
	}
	for width := 1; width < len(next); width++ {
		next[width] = (next[width-1] + counts[width-1]) << 1
	}
	for i, c := range codes {
		if c.width > 0 {
			codes[i].bits = uint32(bits.Reverse16(next[c.width]) >> (16 - c.width))
			next[c.width]++
		}
	}
}

// treeLevels returns how many of the sorted leaves lie at each depth of their tree.
func treeLevels(leaves []uint32, maxDepth int) (levels [16]int) {
	// Inner nodes are made in order of weight, so the lightest node is always the
	// next leaf or the next of those.
	var weight, parent, depth [2 * literalSymbols]int32
	n := len(leaves)
	for i, leaf := range leaves {
		weight[i] = int32(leaf >> 16)
	}
	leaf, inner, root := 0, n, 2*n-2
	for node := n; node <= root; node++ {
		for range 2 {
			child := inner
			if leaf < n && (inner == node || weight[leaf] <= weight[inner]) {
				child = leaf
				leaf++
			} else {
				inner++
			}
			parent[child] = int32(node)
			weight[node] += weight[child]
		}
	}
	for node := root - 1; node >= 0; node-- {
		depth[node] = depth[parent[node]] + 1
	}

	// Leaves that lie too deep are lifted, and then the deepest level is overfull.
	excess := -1 << maxDepth
	for _, d := range depth[:n] {
		level := min(int(d), maxDepth)
		levels[level]++
		excess += 1 << (maxDepth - level)
	}
	// Each time a higher leaf sinks by a level, one of them finds a place beside it.
	for ; excess > 0; excess-- {
		level := maxDepth - 1
		for levels[level] == 0 {
			level--
		}
		levels[level]--
		levels[level+1] += 2
		levels[maxDepth]--
	}
	return levels
}
