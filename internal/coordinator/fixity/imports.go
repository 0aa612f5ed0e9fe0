package fixity

// An import has its files and their lists, beside what it has sealed.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/store/imported"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// An importItem is a list with its twin. If that is a file's, it has the file's pieces too.
type importItem struct {
	key   string
	list  *wire.Ref
	bytes int64 // of the file
}

func (it importItem) Key() string  { return it.key }
func (it importItem) Name() string { return it.list.Object }
func (it importItem) Bytes() int64 { return it.bytes }

func (it importItem) MayHave(object string) bool {
	stem, _, _ := strings.Cut(it.list.Object, ".")
	return strings.HasPrefix(object, stem)
}

// read leaves a list empty that is lost, which is damage to the item's own objects.
func (it importItem) read(read archive.PieceReader, into proto.Message) error {
	data, err := read(archive.Piece{Ref: it.list, Twin: imported.Twin(it.list)})
	if pack.IsDamage(err) {
		return nil
	}
	return cmp.Or(err, proto.Unmarshal(data, into))
}

func (it importItem) Objects(read archive.PieceReader) (objects []archive.Object, err error) {
	var pieces wire.LogEntry
	if it.bytes > 0 {
		err = it.read(read, &pieces)
	}
	for _, piece := range pieces.Spans {
		objects = append(objects, archive.Object{{Ref: piece.Ref, Last: true}})
	}
	twin := imported.Twin(it.list)
	return append(objects, archive.Object{{Ref: it.list, Twin: twin, Last: true}}, archive.Object{{Ref: twin, Twin: it.list, Last: true}}), err
}

// walkImport visits each list after what it lists, and then the files that are still open. All its keys sort before digits.
func walkImport(state *wire.Import, read archive.PieceReader, wanted func(item) (bool, error), visit func(item) error) error {
	var walk func(items []importItem) error
	walk = func(items []importItem) error {
		for _, it := range items {
			var list wire.ImportList
			isWanted, err := wanted(it)
			if isWanted && err == nil && it.bytes == 0 {
				err = it.read(read, &list)
			}
			if isWanted && err == nil {
				if err = walk(itemsOf(&list, strings.TrimSuffix(it.key, "~"))); err == nil {
					err = visit(it)
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	top := &wire.ImportList{Files: state.GetOpen()}
	if state.GetList() != nil {
		top.Pages = []*wire.Ref{state.List}
	}
	return walk(itemsOf(top, "+"))
}

func itemsOf(list *wire.ImportList, prefix string) (items []importItem) {
	for n, page := range list.Pages {
		items = append(items, importItem{key: fmt.Sprintf("%s%04d~", prefix, n), list: page})
	}
	for _, file := range list.Files {
		if file.Pieces != nil {
			items = append(items, importItem{fmt.Sprintf("%sf%06d", prefix, file.Number), file.Pieces, file.Size})
		}
	}
	slices.SortFunc(items, func(a, b importItem) int { return strings.Compare(a.key, b.key) })
	return items
}
