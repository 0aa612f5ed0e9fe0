package importer

// This file stores the files of a WASAPI list.

import (
	"context"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/imported"
	"github.com/harborlight/fairshare/internal/wire"
)

// fetchAll stores the files that have not been taken yet, and hands each to index. It fails with a sourceError if the list cannot be had.
func (j *job) fetchAll(ctx context.Context, index func(*wire.ImportFile) error) error {
	var spec crawl.Spec
	if err := json.Unmarshal(j.Spec, &spec); err != nil || spec.Import.From != crawl.FromWASAPI {
		return err
	} else if spec.Encrypted != "" {
		return pause{errors.New("its password is encrypted with an earlier secret of the cluster"), crawl.ReasonSecret}
	}
	s := j.newSource(&spec)
	defer func() { s.turns.table.Close(time.Now()) }()
	earlier, err := j.readHoldings(ctx, spec.Import.After)
	if err != nil {
		return err
	}
	if j.state().Files == 0 {
		if err := j.storeList(ctx, s, earlier); err != nil {
			return err
		}
	}
	for state := j.state(); state.Taken < state.Files; state = j.state() {
		list, err := imported.ReadList(ctx, j.Store, state)
		if err != nil {
			return err
		}
		files, err := list.Page(ctx, state.Taken/imported.PageFiles)
		if err != nil {
			return err
		}
		for _, file := range files[state.Taken%imported.PageFiles:] {
			if err = j.take(ctx, s, file, earlier); err == nil && file.Pieces != nil && !file.Redundant {
				err = index(file)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// storeList reads the whole list once, so that a file keeps its number although the server's pages shift. It leaves out those that earlier imports have.
func (j *job) storeList(ctx context.Context, s *source, earlier holdings) error {
	defer s.shrink()
	list, _ := imported.ReadList(ctx, j.Store, nil) // It has nothing to read.
	var page []*wire.ImportFile
	var bytes int64
	flush := func() error {
		defer func() { page = nil }()
		return list.SetPage(ctx, j.listName(), page[0].Number/imported.PageFiles, page)
	}
	var files, known int64
	for file, err := range s.files(ctx) {
		if err == nil && len(page) == imported.PageFiles {
			err = flush()
		}
		if err != nil {
			return err
		}
		if file.Number = files; files+known == imported.MaxFiles {
			return blameSource("the list has more than %d files; import it in parts", imported.MaxFiles)
		} else if earlier.of(file).isWhole() {
			known++
		} else {
			files, page, bytes = files+1, append(page, file), bytes+file.Size
		}
	}
	if files+known == 0 && (s.settings.Parts <= 1 || s.listed == 0) {
		return blameSource("the list has no files")
	} else if len(page) > 0 {
		if err := flush(); err != nil {
			return err
		}
	}
	return j.commit(ctx, change{edit: func(p *wire.Position) error {
		p.Import.Files, p.Import.Bytes, p.Import.Known = files, bytes, known
		p.Import.SignedIn = p.Import.SignedIn || earlier.signedIn // It passes over the records that show this.
		if s.unlisted > 0 {
			warn(p, crawl.WarnFileUnlisted, fmt.Sprintf("the list counts %d files, and names %d", s.listed+s.unlisted, s.listed))
		}
		if files == 0 {
			return nil
		}
		return j.saveList(ctx, p, list)
	}})
}

// take stores the next file, or warns that it cannot be had. Only its content may show that an earlier import has it.
func (j *job) take(ctx context.Context, s *source, file *wire.ImportFile, earlier holdings) error {
	listedBytes := file.Size
	problem, err := s.obtain(ctx, file, func(body io.Reader) error { return j.store(ctx, file, body) })
	if problem != nil {
		file.Problem = wire.ErrorText(problem)
	} else if held := earlier.of(file); held.isWhole() {
		file.Pieces, file.Size, file.Known = nil, listedBytes, true
	} else if file.Passed = held; len(held) > 0 && held[0].After == nil {
		file.Cursor = held[0].Through
	}
	if err == nil && file.Pieces == nil {
		_, err = j.clearAttempts(ctx, file)
	}
	if err != nil {
		return err
	}
	file.Locations = nil
	return j.commit(ctx, change{edit: func(p *wire.Position) error {
		state := p.Import
		if file.Known || len(file.Passed) > 0 {
			state.Known++
		}
		if state.Taken, state.ArrivingBytes = state.Taken+1, 0; file.Pieces == nil {
			return j.closeFile(ctx, p, file, crawl.WarnFileMissing)
		}
		if state.Bytes, state.StoredBytes = state.Bytes+file.Size-listedBytes, state.StoredBytes+file.Size; file.Redundant {
			return j.closeFile(ctx, p, file, crawl.WarnFileBroken)
		}
		state.Open = append(state.Open, file)
		return nil
	}})
}

// clearAttempts deletes what earlier tries and holders have left of a file that is not taken, and names the next attempt. Those of later holders sort after it.
func (j *job) clearAttempts(ctx context.Context, file *wire.ImportFile) (next string, _ error) {
	prefix := imported.FilePrefix(j.Crawl, file.Number)
	j.attempts++
	next = fmt.Sprintf("%s%06d-%08d-%08d", prefix, j.Epoch, j.Head.Token, j.attempts)
	for object, err := range j.Store.List(ctx, prefix, "") {
		if err == nil && object.Name < next {
			err = j.Store.Delete(ctx, object.Name)
		}
		if err != nil {
			return "", err
		}
	}
	return next, nil
}

// store changes the file only if the body is what the list says. Its tenant is charged as the bytes arrive.
func (j *job) store(ctx context.Context, file *wire.ImportFile, body io.Reader) error {
	name, err := j.clearAttempts(ctx, file)
	if err != nil {
		return err
	}
	hashes, seat := map[string]hash.Hash{}, j.CPU.Seat(&j.tenant.queue)
	for name := range file.Checksums {
		hashes[name] = newHash(name)
	}
	var arrived, charged int64
	var stored wire.ImportFile
	err = imported.Store(ctx, j.Store, name, io.TeeReader(body, writerFunc(func(p []byte) (int, error) {
		seat.Take()
		for _, h := range hashes {
			h.Write(p)
		}
		seat.Leave()
		switch arrived += int64(len(p)); {
		case max(arrived, file.Size) > imported.MaxFileBytes:
			return 0, blameSource("it is larger than %d GiB", imported.MaxFileBytes>>30)
		case arrived > file.Size && file.Size > 0:
			return 0, blameSource("it has more than the %d bytes that the list says", file.Size)
		case arrived < charged+stepBytes:
			return len(p), nil
		}
		charged = arrived
		return len(p), j.commit(ctx, change{edit: func(p *wire.Position) error { p.Import.ArrivingBytes = charged; return nil }})
	})), &stored)
	if err != nil {
		return err
	} else if arrived < max(file.Size, 1) {
		return sourceError{fmt.Errorf("it has %d bytes, and the list says %d", arrived, file.Size), wrongTries}
	}
	for name, h := range hashes {
		if sum := h.Sum(nil); !spells(file.Checksums[name], sum) {
			return sourceError{fmt.Errorf("its %s checksum is %x, and the list says %s", name, sum, file.Checksums[name]), wrongTries}
		}
	}
	file.Size, file.Sha256, file.Pieces = stored.Size, stored.Sha256, stored.Pieces
	return nil
}

func spells(text string, sum []byte) bool {
	return strings.EqualFold(text, hex.EncodeToString(sum)) || strings.EqualFold(text, base32.StdEncoding.EncodeToString(sum)) || text == base64.StdEncoding.EncodeToString(sum)
}
