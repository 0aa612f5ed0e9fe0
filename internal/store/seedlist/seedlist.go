// Package seedlist keeps long lists of seeds in the store.
//
// A list is a folder of parts. Each part is gzipped text with one normalised URL a line, and is named
// for the number of its first seed. So neither writing nor reading a list takes memory for more
// than a few parts, and all that a reader has to remember is the number of the next seed.
package seedlist

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// The bounds of one list. The bytes are those of its text, without compression.
const (
	MaxSeeds = 10_000_000
	MaxBytes = 1 << 30
)

const (
	prefix      = "seeds/"
	partBytes   = 128 << 10 // of text, and then the rest of a line
	partsAtOnce = 8         // that one list has on their way to the store
)

func folder(id string) string                { return prefix + id + "/" }
func partName(id string, first int64) string { return fmt.Sprintf("%s%08d.gz", folder(id), first) }

// A LineError says what is wrong with the text of a list. Lines count from 1.
type LineError struct {
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

// Parse yields the normalised seeds of a text that has one a line, and may be gzipped. It passes
// over empty lines and those that begin with #. It ends at the first error, which is a *LineError.
// parseSeed is crawl.ParseSeed, or something more lenient that ends in it.
func Parse(text io.Reader, parseSeed func(string) (string, error)) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		plain, err := expand(text)
		if err != nil {
			yield("", &LineError{1, err})
			return
		}
		limited := &io.LimitedReader{R: plain, N: MaxBytes + 1}
		lines, number, seeds := bufio.NewScanner(limited), 1, 0
		for ; lines.Scan() && lines.Err() == nil; number++ {
			// Spreadsheets begin their exports with a byte order mark.
			line := strings.TrimSpace(strings.TrimPrefix(lines.Text(), "\ufeff"))
			// The URL standard would drop these, and so join two lines, or a spreadsheet's columns.
			if strings.Contains(line, "\r") || strings.Contains(line, "\t") && line[0] != '#' {
				yield("", &LineError{number, errors.New("it has a tab or a carriage return within it; give one URL a line, and nothing else")})
				return
			}
			if limited.N > 0 && (line == "" || line[0] == '#') {
				continue
			}
			seeds++
			url, err := parseSeed(line)
			if seeds > MaxSeeds || limited.N == 0 {
				err = fmt.Errorf("a list may have at most %d seeds, in %d bytes", MaxSeeds, MaxBytes)
			}
			if err != nil {
				yield("", &LineError{number, err})
				return
			}
			if !yield(url, nil) {
				return
			}
		}
		if err := lines.Err(); errors.Is(err, bufio.ErrTooLong) {
			yield("", &LineError{number, crawl.ErrLongSeed})
		} else if err != nil {
			yield("", &LineError{number, err})
		}
	}
}

func expand(text io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(text)
	if magic, _ := buffered.Peek(2); string(magic) == "\x1f\x8b" { // the next read repeats any error that matters
		return gzip.NewReader(buffered)
	}
	return buffered, nil
}

// A Summary describes a list that is stored.
type Summary struct {
	Seeds int64
	Bytes int64 // in the store
	First string
}

// Write stores the seeds of a text, as Parse finds them. If it fails, some parts may be left to Delete.
func Write(ctx context.Context, objects store.Store, id string, text io.Reader, partTimeout time.Duration, poller *wait.Poller) (Summary, error) {
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(partsAtOnce)
	var (
		list  Summary
		part  []byte
		first int64
	)
	packer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // the level is valid
	endPart := func() {
		var packed bytes.Buffer
		packer.Reset(&packed)
		_, _ = packer.Write(part) // a bytes.Buffer does not fail
		_ = packer.Close()
		name := partName(id, first)
		uploads.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, partTimeout)
			defer cancel()
			return store.Write(ctx, objects, name, packed.Bytes())
		})
		list.Bytes += int64(packed.Len())
		part, first = part[:0], list.Seeds
	}
	for url, err := range Parse(text, crawl.ParseSeed) {
		if err := cmp.Or(context.Cause(ctx), err); err != nil {
			_ = uploads.Wait() // any error of theirs comes second
			return Summary{}, err
		}
		if list.Seeds == 0 {
			list.First = url
		}
		poller.Yield() // Millions of seeds keep a core busy for seconds.
		list.Seeds++
		part = append(append(part, url...), '\n')
		if len(part) >= partBytes {
			endPart()
		}
	}
	if len(part) > 0 {
		endPart()
	}
	return list, uploads.Wait()
}

// Read returns the part that begins with a list's seed of that number. The next part begins after its seeds.
func Read(ctx context.Context, objects store.Store, id string, first int64) ([]byte, error) {
	r, err := objects.Get(ctx, partName(id, first), 0, -1)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(io.LimitReader(r, 2*partBytes))
}

// Decode returns the seeds of a part, of which there is at least one, unless its checksum is wrong.
func Decode(part []byte) ([]string, error) {
	plain, err := gzip.NewReader(bytes.NewReader(part))
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(plain)
	if err != nil {
		return nil, err
	}
	return strings.Split(strings.TrimSuffix(string(text), "\n"), "\n"), nil
}

// IDs returns the lists of which the store has any part.
func IDs(ctx context.Context, objects store.Store) (ids []string, _ error) {
	for object, err := range objects.List(ctx, prefix, "") {
		if err != nil {
			return nil, err
		}
		id, _, _ := strings.Cut(strings.TrimPrefix(object.Name, prefix), "/")
		if len(ids) == 0 || ids[len(ids)-1] != id {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// Delete removes a list's parts.
func Delete(ctx context.Context, objects store.Store, id string) error {
	deletes := store.NewGroup(ctx)
	for object, err := range objects.List(ctx, folder(id), "") {
		if err != nil {
			return errors.Join(err, deletes.Wait())
		}
		deletes.Go(func(ctx context.Context) error { return objects.Delete(ctx, object.Name) })
	}
	return deletes.Wait()
}
