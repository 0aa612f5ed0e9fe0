package member

// bbolt trusts its file. After one wrong bit in a page's structure it may loop until memory runs out, or panic where
// nothing can recover, and it would do so on every member that was given a copy. So this file reads that structure first.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"os"

	etcdbackend "go.etcd.io/etcd/server/v3/storage/backend"
)

// bbolt's format. A page is a header, its elements, and then their keys and values in the same order.
const (
	headerBytes, elementBytes = 16, 16
	branchPage, leafPage      = 1, 2
	bucketElement             = 1
	bucketBytes               = 16 // the root's number and a counter, followed by the only page if that number is zero
	metaBytes                 = 56 // followed by their checksum
)

var errBadPage = errors.New("a page of the database is damaged")

// A tree is a database file that is being checked.
type tree struct {
	file            *os.File
	pageSize, pages uint64
	root, latest    uint64 // its first page, and the transaction that wrote it
	seen            map[uint64]bool
}

// checkTree returns nil if a database's pages form a tree whose keys are in order. It does not judge values.
func checkTree(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return readTree(file).check()
}

// readTree returns the tree of the latest transaction.
func readTree(file *os.File) *tree {
	t := &tree{file: file, pageSize: uint64(os.Getpagesize()), seen: map[uint64]bool{}}
	for i := range uint64(2) { // Each transaction writes one of these two. The other stands in for one that is torn.
		page, digest := make([]byte, headerBytes+metaBytes+8), fnv.New64a()
		_, err := file.ReadAt(page, int64(i*t.pageSize))
		meta := page[headerBytes:]
		digest.Write(meta[:metaBytes])
		if err == nil && digest.Sum64() == uint64At(meta, metaBytes) && uint64At(meta, 48) >= t.latest {
			t.pageSize, t.root, t.pages, t.latest = uint32At(meta, 8), uint64At(meta, 16), uint64At(meta, 40), uint64At(meta, 48)
		}
	}
	return t
}

func (t *tree) check() error {
	if t.root == 0 {
		return errors.New("the database has no root")
	}
	_, err := t.checkPage(t.root, nil, true)
	return err
}

func uint16At(data []byte, at uint64) uint64 { return uint64(binary.NativeEndian.Uint16(data[at:])) }
func uint32At(data []byte, at uint64) uint64 { return uint64(binary.NativeEndian.Uint32(data[at:])) }
func uint64At(data []byte, at uint64) uint64 { return binary.NativeEndian.Uint64(data[at:]) }

// checkPage checks a page and all below it, of which no key may be less than least. It returns the last key.
func (t *tree) checkPage(id uint64, least []byte, ofBuckets bool) (last []byte, err error) {
	damaged := fmt.Errorf("%w: %d", errBadPage, id)
	page := make([]byte, t.pageSize)
	if _, err := t.file.ReadAt(page, int64(id*t.pageSize)); err != nil || uint64At(page, 0) != id || id+uint32At(page, 12) >= t.pages {
		return nil, errors.Join(damaged, err)
	}
	more := uint32At(page, 12)
	for i := range more + 1 {
		if t.seen[id+i] {
			return nil, damaged
		}
		t.seen[id+i] = true
	}
	page = append(page, make([]byte, more*t.pageSize)...)
	if _, err := t.file.ReadAt(page[t.pageSize:], int64((id+1)*t.pageSize)); err != nil {
		return nil, errors.Join(damaged, err)
	}
	return t.checkElements(page, least, ofBuckets, damaged)
}

func (t *tree) checkElements(page, least []byte, ofBuckets bool, damaged error) (last []byte, err error) {
	if len(page) < headerBytes {
		return nil, damaged
	}
	kind, count := uint16At(page, 8), uint16At(page, 10)
	next := headerBytes + count*elementBytes
	if kind != leafPage && kind != branchPage || count == 0 && kind == branchPage || next > uint64(len(page)) {
		return nil, damaged
	}
	for i := range count {
		at := headerBytes + i*elementBytes
		var flags, valueBytes uint64
		offset, keyBytes := uint32At(page, at), uint32At(page, at+4)
		if kind == leafPage {
			flags, offset, keyBytes, valueBytes = uint32At(page, at), uint32At(page, at+4), uint32At(page, at+8), uint32At(page, at+12)
		}
		if at+offset != next || keyBytes == 0 || next+keyBytes+valueBytes > uint64(len(page)) {
			return nil, damaged
		}
		key, value := page[next:][:keyBytes], page[next+keyBytes:][:valueBytes]
		if bytes.Compare(key, least) < 0 || bytes.Compare(key, last) <= 0 {
			return nil, damaged
		}
		last, next = key, next+keyBytes+valueBytes
		switch {
		case kind == branchPage:
			last, err = t.checkPage(uint64At(page, at+8), key, ofBuckets)
		case !ofBuckets && flags == 0:
		case !ofBuckets || flags != bucketElement || valueBytes < bucketBytes:
			err = damaged
		case uint64At(value, 0) == 0:
			_, err = t.checkElements(value[bucketBytes:], nil, false, damaged)
		default:
			_, err = t.checkPage(uint64At(value, 0), nil, false)
		}
		if err != nil {
			return nil, err
		}
	}
	return last, nil
}

// checkLiveTree is checkTree for a database in use. When etcd has been sent another, that has the path for a moment
// before it is the one in use. Its pages are then not held, so damage counts only if it is found again and again.
func checkLiveTree(database etcdbackend.Backend, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return nil // which says nothing about its pages
	}
	defer file.Close()
	var found error
	for range 6 {
		t, release := holdTree(database, file)
		err := t.check()
		release()
		if !errors.Is(err, errBadPage) || found != nil && err.Error() != found.Error() {
			return nil
		}
		found = err
	}
	return found
}

// holdTree returns a tree whose pages no later transaction is given until it is released.
// A read holds only the pages of the transaction that was the latest when it began.
func holdTree(database etcdbackend.Backend, file *os.File) (t *tree, release func()) {
	for {
		t := readTree(file)
		tx := database.ConcurrentReadTx()
		if readTree(file).latest == t.latest {
			return t, tx.RUnlock
		}
		tx.RUnlock()
	}
}
