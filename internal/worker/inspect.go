package worker

import (
	"bytes"
	"context"
	"runtime"
	"runtime/pprof"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/worker/bulkhead"
	"github.com/harborlight/fairshare/internal/worker/pipeline"
)

const (
	previewExamples = 10
	matchingTime    = time.Second // for a preview's pattern, which a tenant chose
)

// inspector serves profiles, and previews of exclusion patterns. It costs nothing until it is called.
type inspector struct {
	store      store.Store
	frontiers  *frontier.Pool
	resources  *pipeline.Resources
	previewing *semaphore.Weighted // one at a time, since its memory is in no budget
}

func (inspector) Profile(ctx context.Context, request *wire.ProfileRequest) (*wire.ProfileReply, error) {
	var data bytes.Buffer
	if request.Name == "profile" {
		if err := pprof.StartCPUProfile(&data); err != nil {
			return nil, status.Error(codes.FailedPrecondition, err.Error())
		}
		wait.Sleep(ctx, time.Duration(request.DurationNs))
		pprof.StopCPUProfile()
		return &wire.ProfileReply{Data: data.Bytes()}, nil
	}
	profile := pprof.Lookup(request.Name)
	if profile == nil {
		return nil, status.Error(codes.NotFound, "the profiles are profile (of the CPU), heap, allocs and goroutine")
	}
	if request.Name == "heap" {
		runtime.GC() // the profile is as of the last collection, which may be minutes old
	}
	err := profile.WriteTo(&data, int(request.Debug))
	return &wire.ProfileReply{Data: data.Bytes()}, err
}

// Preview runs here and not on a coordinator, which must keep its CPU for the ledger.
// It takes turns at the CPU like a crawl. The coordinator has checked the pattern.
func (i inspector) Preview(ctx context.Context, request *wire.PreviewRequest) (*wire.PreviewReply, error) {
	if err := i.previewing.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer i.previewing.Release(1)
	sample, err := partition.SampleQueue(ctx, i.store, i.frontiers, request.Position)
	if err != nil {
		return nil, err
	}
	var queue bulkhead.Queue
	cpu := i.resources.CPU.Seat(&queue)
	cpu.Take()
	defer cpu.Leave()
	patterns, matcher := crawl.NewPatterns([]string{request.Pattern}), crawl.Matcher{Cache: i.resources.Patterns, Yield: cpu.Yield}
	urls := slices.Concat(sample.Young, sample.Flushed)
	var matches []string
	var spent, charged time.Duration
	flushed := 0
	for n, url := range urls {
		cpu.Yield()
		// Steps are timed by the clock, so one long step may only mean that the whole process stalled.
		before := spent
		spent = queue.Spent()
		charged += min(spent-before, matchingTime/10)
		if charged > matchingTime {
			return nil, status.Error(codes.InvalidArgument, "it takes too long to match, and would slow the crawl; simplify it")
		}
		if matcher.Match(patterns, []byte(url)) {
			matches = append(matches, url)
			if n >= len(sample.Young) {
				flushed++
			}
		}
	}
	e := sample.Estimate(len(matches)-flushed, flushed)
	reply := &wire.PreviewReply{Pending: sample.Pending, Examined: int64(len(urls)), Matching: e.Likely, Least: e.Least, Most: e.Most}
	// Examples from all over the queue show best whether a pattern takes too much.
	for n, count := 0, min(len(matches), previewExamples); n < count; n++ {
		reply.Examples = append(reply.Examples, matches[n*len(matches)/count])
	}
	return reply, nil
}
