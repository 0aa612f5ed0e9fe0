package imported

import (
	"context"
	"slices"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wire"
)

// An import has at most MaxFiles, and lists them in pages of PageFiles.
const MaxFiles, PageFiles = 100_000, 128

// A List is the files of an import at one commit. A change writes a new page and a new root. The
// old ones stay, since users are shown an earlier commit, to which the ledger may also be restored.
type List struct {
	store store.Store
	open  []*wire.ImportFile
	root  wire.ImportList

	Written int64 // bytes, by SetPage and Save
}

// ReadList reads the root of a list.
func ReadList(ctx context.Context, s store.Store, state *wire.Import) (*List, error) {
	l := &List{store: s, open: state.GetOpen()}
	if state.GetList() == nil {
		return l, nil
	}
	return l, read(ctx, s, state.List, &l.root)
}

// Page returns the files from the number n*PageFiles on, which the caller must not change. It is empty beyond the last.
func (l *List) Page(ctx context.Context, n int64) ([]*wire.ImportFile, error) {
	var page wire.ImportList
	if n < int64(len(l.root.Pages)) {
		if err := read(ctx, l.store, l.root.Pages[n], &page); err != nil {
			return nil, err
		}
	}
	for _, file := range l.open {
		if file.Number/PageFiles == n {
			page.Files = with(page.Files, file.Number%PageFiles, file)
		}
	}
	return page.Files, nil
}

// with replaces an element, or adds the next.
func with[T any](list []T, i int64, element T) []T {
	return slices.Replace(list, int(i), min(int(i)+1, len(list)), element)
}

// SetPage replaces a page, or adds the next. The name must be new.
func (l *List) SetPage(ctx context.Context, name string, n int64, files []*wire.ImportFile) error {
	ref, err := write(ctx, l.store, name, &wire.ImportList{Files: files})
	if err == nil {
		l.root.Pages, l.Written = with(l.root.Pages, n, ref), l.Written+2*ref.Length
	}
	return err
}

// Set is SetPage for one file.
func (l *List) Set(ctx context.Context, name string, file *wire.ImportFile) error {
	files, err := l.Page(ctx, file.Number/PageFiles)
	if err != nil {
		return err
	}
	return l.SetPage(ctx, name, file.Number/PageFiles, with(files, file.Number%PageFiles, file))
}

// Save stores the root, under a name that is new.
func (l *List) Save(ctx context.Context, name string) (*wire.Ref, error) {
	ref, err := write(ctx, l.store, name, &l.root)
	l.Written += 2 * ref.GetLength()
	return ref, err
}

// EachStored calls see with each of an import's files that is stored, and whether its indexing has ended.
func EachStored(ctx context.Context, s store.Store, state *wire.Import, see func(file *wire.ImportFile, done bool)) error {
	list, err := ReadList(ctx, s, state)
	for n := int64(0); err == nil && n*PageFiles < state.GetTaken(); n++ {
		var files []*wire.ImportFile
		files, err = list.Page(ctx, n)
		for _, file := range files {
			if file.Pieces != nil {
				see(file, !slices.Contains(state.Open, file))
			}
		}
	}
	return err
}

// ReadPart returns the root of a list, or a page, as it is stored. That is out of date about the files that were open.
func ReadPart(ctx context.Context, s store.Store, ref *wire.Ref) (*wire.ImportList, error) {
	part := new(wire.ImportList)
	return part, read(ctx, s, ref, part)
}
