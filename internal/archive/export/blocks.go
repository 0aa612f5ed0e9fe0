package export

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"iter"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
)

// measureIndex returns a WACZ's index as gzip members, and the first key of each. A replay tool loads all those keys, and then one block for a lookup.
func measureIndex(j job) ([]member, error) {
	ranges, size, err := surveyAliases(j)
	if err != nil {
		return nil, err
	}
	// The viewer takes a second for some hundreds of lines, so blocks are small unless their keys would be too many.
	blockBytes := min(max(size/1000, j.sizes.chunkBytes/8), j.sizes.chunkBytes)
	if size <= j.sizes.chunkBytes { // One block is always loaded, and so needs no aliases.
		ranges, blockBytes = nil, j.sizes.chunkBytes
	}
	keys := []byte(`!meta 0 {"format": "cdxj-gzip-1.0", "filename": "index.cdx.gz"}` + "\n")
	blocks, err := measureMember(j, "indexes/index.cdx.gz", func(c chunk, offset int64) {
		if c.label != "" {
			sum := sha256.Sum256(c.data)
			keys = fmt.Appendf(keys, `%s {"offset": %d, "length": %d, "digest": %q}`+"\n", c.label, offset, len(c.data), hashName(sum[:]))
		}
	}, blocksWith(ranges, blockBytes))
	return []member{blocks, bytesMember("indexes/index.idx", keys)}, err
}

// A linePlace is where a line of a WACZ's index begins.
type linePlace struct {
	chunk     string  // of the CDXJ
	offset    int64   // in the chunks of that key
	lastAlias string  // before it
	run       pathRun // of the block that it begins
}

func (p linePlace) key() string {
	return p.lastAlias + "\x00" + joinKey(p.run.blocks, p.run.path) + "\x00" + joinKey(p.offset, p.chunk)
}

func placeOfKey(key string) (p linePlace) {
	p.lastAlias, key, _ = strings.Cut(key, "\x00")
	run, key, _ := strings.Cut(key, "\x00")
	p.run.blocks, p.run.path = splitKey(run)
	p.offset, p.chunk = splitKey(key)
	return p
}

// A pathRun counts the blocks in a row whose first keys differ only in their queries. When ReplayWeb.page
// looks for an embed, it loads such a run from its beginning, and gives up after six blocks. So these grow.
type pathRun struct {
	path   string
	blocks int64
}

// mayBeginBlock reports whether a line may end the latest block, which has the size of so many chunks. If so, it counts the new one.
func (r *pathRun) mayBeginBlock(line []byte, chunks int) bool {
	sizes := [...]int{0, 1, 2, 2, 4, 4, 32}
	if path := line[:bytes.IndexAny(line, "? ")]; string(path) != r.path {
		*r = pathRun{path: string(path)}
	} else if chunks < sizes[min(int(r.blocks), len(sizes)-1)] {
		return false
	}
	r.blocks++
	return true
}

// eachLine merges the CDXJ with its aliases from a place on, until see reports false.
func eachLine(j job, ranges []aliasRange, at linePlace, see func(line []byte, at linePlace) bool) error {
	aliases := aliasReader{ranges: ranges, last: at.lastAlias, held: j.newHolding()}
	defer aliases.held.release()
	seeAliases := func(before []byte) (more bool, _ error) {
		for {
			alias, err := aliases.nextBefore(j, before)
			if alias == "" {
				return err == nil, err
			} else if !see([]byte(alias), at) {
				return false, nil
			}
			at.lastAlias = alias
		}
	}
	skip := at.offset
	for c, err := range cdxjChunks(j, at.chunk) {
		if err != nil {
			return err
		}
		if c.key != at.chunk {
			at.chunk, at.offset = c.key, 0
		}
		skipped := min(skip, int64(len(c.data)))
		skip -= skipped
		for line := range bytes.Lines(c.data[skipped:]) {
			if more, err := seeAliases(line); !more || !see(line, at) {
				return err
			}
			at.offset += int64(len(line))
		}
	}
	_, err := seeAliases(nil)
	return err
}

// blocksWith returns the text whose chunks are the index's blocks. It has one even if that is empty, since no bytes at all are not gzip.
func blocksWith(ranges []aliasRange, blockBytes int) text {
	return func(j job, key string) iter.Seq2[chunk, error] {
		return func(yield func(chunk, error) bool) {
			block, wanted := chunk{key: key}, true
			var lines []byte
			run := placeOfKey(key).run
			held := j.newHolding()
			defer held.release()
			flush := func(err error) {
				if err == nil {
					err = held.set(cap(lines))
				}
				if err == nil {
					err = j.compute(func() { compressInto(&block, lines) })
				}
				wanted = yield(block, err) && err == nil
			}
			err := eachLine(j, ranges, placeOfKey(key), func(line []byte, at linePlace) bool {
				if len(lines) >= blockBytes && run.mayBeginBlock(line, len(lines)/j.sizes.chunkBytes) {
					at.run = run
					flush(nil)
					block.key, lines = at.key(), lines[:0]
				}
				lines = append(lines, line...)
				return wanted
			})
			if wanted {
				flush(err)
			}
		}
	}
}

var compressors = sync.Pool{New: func() any {
	compressor, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // It fails only for an unknown level.
	return compressor
}}

func compressInto(c *chunk, lines []byte) {
	block, compressor := bytes.NewBuffer(c.data[:0]), compressors.Get().(*gzip.Writer)
	compressor.Reset(block)
	compressor.Write(lines) // A bytes.Buffer does not fail.
	compressor.Close()
	compressors.Put(compressor)
	label, _, _ := bytes.Cut(lines, []byte(" {"))
	c.data, c.label = block.Bytes(), string(label)
}
