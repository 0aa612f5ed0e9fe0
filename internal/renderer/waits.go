package renderer

// This file is a task's side of its page's waits. Each is one reply to the holder, which names what the page
// lacks, and one further job, by which the holder says that it is time to look into the archive again.

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A page is loaded again after a made-up answer, an eviction or a crash. Its last load is the one that
	// follows maxStalls in a row that came no further than an earlier one, or the one that makes maxLoads.
	maxStalls, maxLoads = 11, 500

	// A reply names at most so many of the URLs that a page lacks. They are the last, which are fetched last.
	maxAwaited, maxAwaitedBytes = 32, 4 << 10
)

// A holder is the other end of a task's call.
type holder interface {
	Send(*wire.RenderReply) error
	Recv() (*wire.RenderJob, error)
}

func isLastLoad(page *wire.RenderPage) bool {
	return page.Stalls >= maxStalls || page.Loads >= maxLoads
}

// noteProgress puts into the page what the next load must know, if this one is lost.
func (j *task) noteProgress(result browser.Result) {
	page := j.page
	if !j.counted {
		j.counted, page.Loads, page.Stalls = true, page.Loads+1, page.Stalls+1
	}
	if int32(result.Answered) > page.Furthest {
		page.Furthest, page.Stalls = int32(result.Answered), 0
	}
	page.Steps, page.Earlier, page.Uncaptured = page.Steps+1, result.Earlier, slices.ContainsFunc(result.Uncaptured, func(example string) bool {
		_, url, _ := strings.Cut(example, " ")
		url, err := weburl.Normalize(url)
		return err != nil || j.isAd == nil || !j.isAd(crawl.Link{URL: []byte(url), Hop: crawl.HopEmbed})
	})
}

// wait is browser.Page.Wait.
func (j *task) wait(ctx context.Context, w browser.Wait) error {
	// Some may have been committed since the page asked. To wait again for one that was given up could cost load after load where memory is short.
	hasMisses := slices.ContainsFunc(w.Missed, func(miss browser.Miss) bool { return miss.Again })
	w.Missed = slices.DeleteFunc(w.Missed, func(miss browser.Miss) bool {
		_, found := j.archive.find(ctx, miss.Name())
		return !errors.Is(found, browser.ErrMissing) || slices.Contains(j.givenUp, miss.Name())
	})
	if hasMisses && len(w.Missed) == 0 {
		return nil
	}
	known, err := j.sift(ctx, &w.Result)
	if err != nil {
		return err
	}
	j.noteProgress(w.Result)
	r := j.newReport(w.Result, w.Shown)
	missing := r.addMisses(ctx, w.Missed)
	r.addLinks(known)
	return j.turn.pause(w.MemoryBytes, func() error {
		if err := j.sendParts(ctx, r); err != nil {
			return err
		}
		return j.fetch(ctx, &r.RenderReply, missing)
	})
}

// fetch sends a reply, and returns once each of the names is in the archive, or the holder no longer expects it.
func (j *task) fetch(ctx context.Context, reply *wire.RenderReply, missing []string) error {
	for {
		j.await(reply, missing)
		named := j.page.Missed
		job, err := j.exchange(ctx, reply)
		if err != nil {
			return err
		}
		missing = slices.DeleteFunc(missing, func(name string) bool { return slices.Contains(named, name) && !slices.Contains(job.Awaited, name) })
		if missing, err = j.archive.lacking(ctx, missing); err != nil || len(missing) == 0 {
			return err
		}
		reply = &wire.RenderReply{}
	}
}

// sendParts sends ahead those of a report's links that its reply has no room for.
func (j *task) sendParts(ctx context.Context, r *report) error {
	for _, links := range r.parts {
		j.page.Missed = nil
		if _, err := j.exchange(ctx, &wire.RenderReply{Links: links, Sketch: r.Sketch}); err != nil {
			return err
		}
	}
	return nil
}

// exchange sends a reply after which the call goes on, and takes the next job.
func (j *task) exchange(ctx context.Context, reply *wire.RenderReply) (job *wire.RenderJob, err error) {
	reply.Page, reply.GoesOn, reply.Missing = j.page, true, max(reply.Missing, 1)
	j.page.RanToEnd = false
	j.archive.collection.reportTo(reply)
	if err := j.holder.Send(reply); err != nil {
		return nil, err
	}
	received := make(chan error, 1)
	var next *wire.RenderJob
	go func() { // It ends with the call at the latest.
		var err error
		next, err = j.holder.Recv()
		received <- err
	}()
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case err := <-received:
		if err != nil {
			return nil, err
		}
	}
	j.page = next.Page // The holder has noted in it what the reply has led to.
	return next, j.archive.catchUp(ctx, next.ArchiveBytes)
}

// await has a reply say what its page waits for.
func (j *task) await(reply *wire.RenderReply, missing []string) {
	first := len(missing)
	for room := maxAwaitedBytes; first > max(0, len(missing)-maxAwaited) && (len(missing[first-1]) <= room || first == len(missing)); first-- {
		room -= len(missing[first-1])
	}
	j.page.Missed, reply.Missing = slices.Clone(missing[first:]), int32(len(missing))
}
