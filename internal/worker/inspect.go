package worker

import (
	"bytes"
	"context"
	"regexp"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	previewExamples = 10
	matchingTime    = time.Second // for a preview's pattern, which a tenant chose
)

// inspector answers the questions of people. It costs nothing until one is asked.
type inspector struct {
	w          *Worker
	previewing chan struct{} // one at a time, since its memory is in no budget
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
func (i inspector) Preview(ctx context.Context, request *wire.PreviewRequest) (*wire.PreviewReply, error) {
	pattern, err := regexp.Compile(request.Pattern)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	select {
	case i.previewing <- struct{}{}:
		defer func() { <-i.previewing }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	sample, err := partition.SampleQueue(ctx, i.w.store, i.w.pool, request.Position)
	if err != nil {
		return nil, err
	}
	deadline := time.Now().Add(matchingTime)
	urls := slices.Concat(sample.Young, sample.Flushed)
	var matches []string
	flushed := 0
	for n, url := range urls {
		if time.Now().After(deadline) {
			return nil, status.Error(codes.InvalidArgument, "it takes too long to match, and would slow the crawl; simplify it")
		}
		if pattern.MatchString(url) {
			if matches = append(matches, url); n >= len(sample.Young) {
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

// starts are the first requests of new crawls that the leader has not been told of.
// They are only statistics, and are lost with a report that fails.
type starts struct {
	mu sync.Mutex
	at map[string]time.Time // by crawl
}

func (s *starts) note(crawl string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.at == nil {
		s.at = map[string]time.Time{}
	}
	s.at[crawl] = time.Now()
}

// take returns how many nanoseconds ago each was made.
func (s *starts) take() (ago map[string]int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.at) > 0 {
		ago = make(map[string]int64, len(s.at))
	}
	for crawl, at := range s.at {
		ago[crawl] = int64(time.Since(at))
	}
	s.at = nil
	return ago
}
