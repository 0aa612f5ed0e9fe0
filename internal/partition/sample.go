package partition

import (
	"context"

	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// SampleQueue describes the URLs that are pending at a position. Any worker may call it.
func SampleQueue(ctx context.Context, objects store.Store, pool *frontier.Pool, position *wire.Position) (frontier.Sample, error) {
	stored, err := pack.ReadLog(ctx, objects, position)
	if err != nil || len(stored.Entries) == 0 {
		return frontier.Sample{}, err
	}
	checkpoint, changes := frontierOf(stored.Entries)
	return frontier.TakeSample(ctx, frontier.Config{Pool: pool, Store: objects}, checkpoint, changes)
}

// frontierOf returns the frontier's part of a log that is not empty.
func frontierOf(entries []*wire.LogEntry) (checkpoint []byte, changes [][]byte) {
	for _, entry := range entries[1:] {
		changes = append(changes, entry.Frontier)
	}
	return entries[0].Frontier, changes
}
