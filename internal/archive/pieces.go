package archive

// Whoever checks or copies sealed files goes by objects, and needs to know what each must hold.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Piece is a part of an object that can be judged by itself.
type Piece struct {
	*wire.Ref
	Twin   *wire.Ref // has the same bytes; it may be nil
	Shared bool      // its object may have the records of other files too
	Last   bool      // its object is known to end with it
	Info   bool      // it is a file's warcinfo record, which has only gzip's checksum
}

// IsSound reports whether data is what the piece should hold.
func (p Piece) IsSound(data []byte) bool {
	if p.Info {
		return isInfoOf(p.Object)(data)
	}
	return pack.Checksum(0, data) == p.Crc
}

// An Object is some pieces with one name, in order. It may have other bytes too: two files can share an extent.
type Object []Piece

// Name returns that of the object.
func (o Object) Name() string { return o[0].Object }

// End is the least size of the object.
func (o Object) End() int64 { return o[len(o)-1].Offset + o[len(o)-1].Length }

// A PieceReader returns a piece's bytes, once they have proved sound.
type PieceReader func(Piece) ([]byte, error)

func (read PieceReader) message(p Piece, into proto.Message) error {
	data, err := read(p)
	if err == nil && proto.Unmarshal(data, into) != nil {
		return fmt.Errorf("%s: %w", p.Object, pack.ErrDamaged)
	}
	return err
}

func copyOf(ref *wire.Ref, name string) Piece {
	return Piece{Ref: &wire.Ref{Object: name, Length: ref.Length, Crc: ref.Crc}, Twin: ref}
}

// An Item is a file, a volume without its parts, or the files of a thinned crawl that share an object.
type Item []*wire.SealedFile

// Key sorts as Walk meets the items of a crawl.
func (it Item) Key() string { return fmt.Sprintf("%019d.%02d", fileEnd(it[len(it)-1]), it[0].Level) }

// Name is that of one of its objects. Items with the same name have the same objects.
func (it Item) Name() string { return cmp.Or(it[0].Index.GetObject(), it[0].Object) }

// Bytes is the size of its records.
func (it Item) Bytes() int64 {
	if it[0].Parts != nil {
		return 0
	}
	return sizeOf(it)
}

// MayHave is false for most objects of other items.
func (it Item) MayHave(object string) bool {
	if l, g := it[0].Layout, pack.Generation(object); l != nil && pack.IsExtent(object) {
		return l.OldestGeneration <= g && g <= l.NewestGeneration
	}
	return strings.HasPrefix(object, it[0].Object) || IsListing(it, object)
}

// Walk visits the wanted items among some files, each volume after its parts. It passes
// over the parts of a volume whose list is lost, which is damage to that volume's own objects.
func Walk(files []*wire.SealedFile, read PieceReader, wanted func(Item) (bool, error), visit func(Item) error) error {
	for len(files) > 0 {
		n := 1
		for n < len(files) && files[n].Object == files[0].Object {
			n++
		}
		it := Item(files[:n])
		files = files[n:]
		isWanted, err := wanted(it)
		if isWanted && err == nil && it[0].Parts != nil {
			var list wire.Volume
			if err = unlessDamage(read.message(copyOf(it[0].Parts, partsCopy(it[0])), &list)); err == nil {
				err = Walk(list.Parts, read, wanted, visit)
			}
		}
		if isWanted && err == nil {
			err = visit(it)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Objects returns all that were sealed with the item. A piece that is lost is among them, but not those that only it names.
func (it Item) Objects(read PieceReader) ([]Object, error) {
	byName, complete := map[string]Object{}, true
	noting := func(p Piece) ([]byte, error) {
		data, err := read(p)
		complete = complete && err == nil
		return data, err
	}
	for _, file := range it {
		if err := eachPiece(file, noting, func(p Piece) { byName[p.Object] = append(byName[p.Object], p) }); err != nil {
			return nil, err
		}
	}
	var objects []Object
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		o := byName[name].joined()
		hasUnnamedRoot := it[0].Index == nil && name == it[0].Parts.GetObject()
		o[len(o)-1].Last = complete && !o[0].Shared && !hasUnnamedRoot
		objects = append(objects, o)
	}
	return objects, nil
}

func eachPiece(file *wire.SealedFile, read PieceReader, add func(Piece)) error {
	if file.HeaderBytes > 0 && !strings.Contains(file.Object, "/kept-") {
		add(Piece{Ref: &wire.Ref{Object: OwnObject(file), Length: file.HeaderBytes}, Info: true})
	}
	if file.Parts != nil {
		add(Piece{Ref: file.Parts})
		add(copyOf(file.Parts, partsCopy(file)))
	}
	list := &wire.LogEntry{Spans: pack.Split(file.Object, file.HeaderBytes, file.Length, file.Crcs)}
	if file.Layout != nil {
		secondCopy := copyOf(file.Layout.Spans, layoutCopy(file))
		add(secondCopy)
		add(Piece{Ref: file.Layout.Spans, Twin: secondCopy.Ref})
		if err := unlessDamage(read.message(secondCopy, list)); err != nil {
			return err
		}
	}
	for _, span := range list.Spans {
		if pack.IsImported(span.Ref.Object) && !pack.IsExtent(span.Ref.Object) { // It is checked whole, as a piece of its imported file.
			continue
		}
		add(Piece{Ref: span.Ref, Shared: !isOwnObject(file, span.Ref.Object)})
	}
	if file.Index == nil {
		return nil
	}
	return index.EachBlock(file.Index, func(ref *wire.Ref) ([]byte, error) { return read(Piece{Ref: ref}) }, func(ref *wire.Ref) { add(Piece{Ref: ref}) })
}

// joined sorts the pieces, and makes fewer of them.
func (o Object) joined() (joined Object) {
	slices.SortFunc(o, func(a, b Piece) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, p := range o {
		if n := len(joined) - 1; n >= 0 && !joined[n].Info && pack.Adjoin(joined[n].Ref, p.Ref) && joined[n].Length+p.Length <= pack.SpanBytes {
			joined[n] = Piece{Ref: pack.JoinRefs(joined[n].Ref, p.Ref), Shared: p.Shared}
		} else {
			joined = append(joined, p)
		}
	}
	return joined
}
