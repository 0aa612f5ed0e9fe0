package rules

// This file has what a tenant keeps from the public, and what it lets out: its blocks, and its releases of crawls that had secrets.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/wire"
)

// maxBlocks of one tenant take at most 100 MB, and usually 2. Writes in flight may pass it by a little.
const maxBlocks = 10_000

// ErrNoBlock is an ErrNotFound.
var ErrNoBlock = fmt.Errorf("block %w", ErrNotFound)

func blockKey(tenant, id string) string { return keyBlock + tenant + "/" + id }

func findBlock(blocks []*wire.Block, id string) (int, bool) {
	return slices.BinarySearchFunc(blocks, id, func(b *wire.Block, id string) int { return strings.Compare(b.Id, id) })
}

// setBlock changes no part of a list that Blocks may have returned.
func (s *Accounts) setBlock(name string, block *wire.Block) {
	tenant, id, _ := strings.Cut(name, "/")
	blocks := s.blocks[tenant]
	i, found := findBlock(blocks, id)
	if i < len(blocks) {
		blocks = slices.Clone(blocks)
	}
	if found {
		blocks = slices.Delete(blocks, i, i+1)
	}
	if block != nil {
		blocks = slices.Insert(blocks, i, block)
	}
	s.blocks[tenant] = blocks
}

// Blocks returns those of a tenant, oldest first, or of each tenant in turn. The list must not be changed.
func (s *Accounts) Blocks(tenant string) (all []*wire.Block) {
	if tenant != "" {
		return s.blocks[tenant]
	}
	for _, name := range slices.Sorted(maps.Keys(s.blocks)) {
		all = append(all, s.blocks[name]...)
	}
	return all
}

// Block returns one of any tenant.
func (s *Accounts) Block(id string) (*wire.Block, error) {
	for _, blocks := range s.blocks {
		if i, found := findBlock(blocks, id); found {
			return blocks[i], nil
		}
	}
	return nil, ErrNoBlock
}

// CreateBlock returns the block's id, or that of the one which the request has made before.
func (s *Accounts) CreateBlock(t *Tx, block *wire.Block, request string) (string, error) {
	key := blockKey(block.Tenant, block.Id)
	t.depend(key)
	if earlier := s.requests.earlierRequest(t, request); earlier != "" || t.stamps[key].version > 0 {
		return cmp.Or(earlier, block.Id), nil
	}
	if n := len(s.blocks[block.Tenant]); n >= maxBlocks { // A full ledger is no reason to refuse a takedown.
		return "", fmt.Errorf("%w: the tenant has %d blocks; let one for a prefix or a host replace several", ErrRefused, n)
	}
	t.put(key, block)
	s.requests.noteRequest(t, request, block.Tenant, block.Id)
	return block.Id, nil
}

// DeleteBlock lifts a block.
func (s *Accounts) DeleteBlock(t *Tx, block *wire.Block) { t.delete(blockKey(block.Tenant, block.Id)) }

// IsReleased reports whether a crawl's captures may be public although it had secrets.
func (s *Accounts) IsReleased(crawl string) bool { return s.keys.stamps[keyReleased+crawl].version > 0 }

// SetReleased releases a crawl, or takes that back.
func (s *Accounts) SetReleased(t *Tx, crawl string, released bool) {
	t.depend(keyReleased + crawl)
	t.depend(keyDeleted + crawl)
	if released && !s.catalog.isDeleted(t, crawl) {
		t.touch(keyReleased + crawl)
	} else {
		t.delete(keyReleased + crawl)
	}
}
