package root

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// reportOf is that of one of two parts, at its first commit.
func reportOf(number int, at *wire.Position, status *wire.PartStatus) *wire.PartReport {
	const half = wire.AllBuckets / 2
	at.Sequence = 1
	return &wire.PartReport{
		Part: string(wire.PartID("c", number)), Token: 1, Number: 1, FirstBucket: int32(number-1) * half, EndBucket: int32(number) * half, Position: at, Status: status,
	}
}

func adoptAll(t *testing.T, r *Root, now time.Time, reports ...*wire.PartReport) {
	for _, report := range reports {
		if err := r.Adopt(now, report); err != nil {
			t.Fatal(err)
		}
	}
}

func TestWhoeverAddsACountHasDecidedHowPartsAddUp(t *testing.T) {
	summed := []string{
		"saved", "failed", "discovered", "skips", "embed_wait_ms", "warnings", "no_seed_saved", "seeds_read", "ran_ms", "outside", "left_out",
		"linked_files", "tiles", "counts_late", "needs", "mends", "unsaved", "shallower", "unfinished", "slot_us", "browser_us",
	}
	ofTheRootsLog := []string{"sequence", "archive_bytes", "log", "spans", "oldest_generation", "newest_generation", "added", "entry_bytes", "adopted_bytes"}
	ofOnePartition := []string{"tries", "last_request", "frontier_bytes", "import"}
	fields := new(wire.Position).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if name := string(fields.Get(i).Name()); !slices.Contains(slices.Concat(summed, ofTheRootsLog, ofOnePartition), name) {
			t.Errorf("a divided crawl lacks Position.%s: add it to sum, or say here why not", name)
		}
	}
}

func TestAFinishedCrawlShowsTheSumsOfItsPartsCountsAndConclusions(t *testing.T) {
	warning := func(code string, count int64, example string) []*wire.Warning {
		return []*wire.Warning{{Code: code, Count: count, Example: example}}
	}
	r := Open(time.Time{}, Settings{Run: true, Parts: 2}, nil, nil)
	adoptAll(t, r, time.Time{},
		reportOf(1, &wire.Position{
			Discovered: 5, Failed: 1, RanMs: 70, SeedsRead: 9, NoSeedSaved: true, Skips: map[string]int64{"max_bytes": 1}, Warnings: warning("a", 1, "first"),
			Outside: []*wire.OutsideHost{{Origin: "http://x.test", Pages: 2}}, Unsaved: wire.Unsaved_UNSAVED_NAMED,
		}, &wire.PartStatus{Done: true}),
		reportOf(2, &wire.Position{
			Discovered: 7, RanMs: 50, SeedsRead: 4, Warnings: warning("a", 2, "second"),
			Outside: []*wire.OutsideHost{{Origin: "https://x.test", Pages: 3}}, Unsaved: wire.Unsaved_UNSAVED_NAMED,
		}, &wire.PartStatus{Done: true, Reason: "max_bytes", Conclusion: &wire.Conclusion{Skips: map[string]int64{"max_bytes": 7}, Warnings: warning("b", 7, "left")}}),
	)
	c := r.BeginCommit(time.Time{}, true)
	want := &wire.Position{
		Discovered: 12, Failed: 1, RanMs: 70, SeedsRead: 4, Skips: map[string]int64{"max_bytes": 8}, Warnings: append(warning("a", 3, "first"), warning("b", 7, "left")...),
		Outside: []*wire.OutsideHost{{Origin: "http://x.test", Pages: 5}}, Unsaved: wire.Unsaved_UNSAVED_NAMED,
	}
	if got := c.Position.Concluded(c.Conclusion); c.Ending != wire.Ending_FINISH || c.Reason != "max_bytes" || !proto.Equal(got, want) {
		t.Errorf("it ends by %v for %q, at %v", c.Ending, c.Reason, got)
	}
}

func TestACrawlIsPausedByThePendingURLsOfAllItsParts(t *testing.T) {
	for limit, want := range map[int64]wire.Ending{11: wire.Ending_PAUSE, 12: wire.Ending_KEEP} {
		r := Open(time.Time{}, Settings{Limits: crawl.Limits{MaxFrontier: &limit}, Run: true, Parts: 2}, nil, nil)
		stopped := &wire.PartStatus{Done: true, Reason: crawl.ReasonMaxFrontier}
		last := reportOf(2, &wire.Position{Discovered: 6}, stopped)
		adoptAll(t, r, time.Time{}, reportOf(1, &wire.Position{Discovered: 6}, stopped), last)
		if got := r.BeginCommit(time.Time{}, true).Ending; got != want || r.Answer(time.Time{}, last).OverFrontier != (want == wire.Ending_PAUSE) {
			t.Errorf("with a max_frontier of %d it ends by %v", limit, got)
		}
	}
}

func TestAPausedCrawlHasCountedTheLinksInItsMail(t *testing.T) {
	r := Open(time.Time{}, Settings{Limits: crawl.Limits{MaxFrontier: new(int64(11))}, Run: true, Parts: 2}, nil, nil)
	sender := reportOf(1, &wire.Position{Saved: 1, Discovered: 7}, nil)
	sender.State, sender.OutboxThrough = &wire.PartState{LastBatch: 1}, 1
	sender.Outbox = []*wire.Batch{{Sequence: 1, Parcels: []*wire.Parcel{{Bucket: wire.AllBuckets - 1, Links: 5}}}}
	adoptAll(t, r, time.Time{}, sender, reportOf(2, &wire.Position{Discovered: 6}, nil))
	stopped := &wire.PartStatus{Done: true, Reason: crawl.ReasonMaxFrontier}
	sender = proto.CloneOf(sender)
	sender.Number, sender.Status = 9, stopped
	idle := reportOf(2, &wire.Position{Discovered: 6}, stopped)
	idle.Number = 9
	adoptAll(t, r, time.Time{}, sender, idle)
	if c := r.BeginCommit(time.Time{}, true); c.Ending != wire.Ending_KEEP || !r.Answer(time.Time{}, idle).OverFrontier {
		t.Fatalf("with its mail not taken, the root commits %+v", c)
	}
	counted := reportOf(2, &wire.Position{Discovered: 11}, stopped)
	counted.Position.Sequence, counted.State = idle.Position.Sequence+1, &wire.PartState{Cursors: map[int32]int64{1: 1}}
	adoptAll(t, r, time.Time{}, counted)
	if c := r.BeginCommit(time.Time{}, true); c.Ending != wire.Ending_PAUSE || c.Position.Discovered != 18 {
		t.Errorf("it commits %+v", c)
	}
}

func TestAStoppedRootWaitsOnlyForPartsThatStillReport(t *testing.T) {
	for name, test := range map[string]struct {
		reportsFor, releasesAt, want time.Duration
	}{
		"it releases":       {time.Hour, 3 * time.Second, 3 * time.Second},
		"it falls silent":   {time.Second, time.Hour, time.Second + silentPart},
		"it never lets go":  {time.Hour, time.Hour, stopGrace},
		"it was never held": {-1, time.Hour, silentPart},
	} {
		began := time.Unix(1, 0)
		r := Open(began, Settings{Parts: 2}, nil, nil)
		adoptAll(t, r, began, reportOf(1, &wire.Position{}, &wire.PartStatus{Released: true}))
		var waited time.Duration
		for ; waited < time.Minute; waited += time.Second {
			if report := reportOf(2, &wire.Position{}, &wire.PartStatus{Released: waited >= test.releasesAt}); waited <= test.reportsFor {
				report.Number = int64(waited)
				adoptAll(t, r, began.Add(waited), report)
			}
			if r.BeginCommit(began.Add(waited), false).Ending == wire.Ending_RELEASE {
				break
			}
		}
		if waited != test.want {
			t.Errorf("%s, and the root waits for %v", name, waited)
		}
	}
}

func TestAReportWithAHoleInItsArchiveIsRefused(t *testing.T) {
	r := Open(time.Time{}, Settings{Run: true, Parts: 2}, nil, nil)
	report := reportOf(1, &wire.Position{Saved: 2, ArchiveBytes: 20}, nil)
	report.Spans = []*wire.Span{{Start: 0, Ref: &wire.Ref{Length: 5}}, {Start: 10, Ref: &wire.Ref{Length: 10}}}
	if err := r.Adopt(time.Time{}, report); !errors.Is(err, ErrReport) || r.IsDue(time.Time{}) {
		t.Errorf("the error is %v", err)
	}
}

// BenchmarkASecondOfAGiant has 64 parts commit once, with mail for every bucket, and report five times. The root commits as often.
func BenchmarkASecondOfAGiant(b *testing.B) {
	const parts = 64
	var parcels []*wire.Parcel
	for bucket := range int32(wire.AllBuckets) {
		parcels = append(parcels, &wire.Parcel{Bucket: bucket, Data: make([]byte, 100)})
	}
	var warnings []*wire.Warning
	for i := range 10 {
		warnings = append(warnings, &wire.Warning{Code: fmt.Sprint(i), Count: 1, Example: "http://example.test/"})
	}
	r, taken := Open(time.Time{}, Settings{Run: true, Parts: parts}, nil, nil), map[int32]map[int32]int64{}
	for sequence := int64(1); b.Loop(); sequence++ {
		state := &wire.PartState{LastBatch: sequence, Cursors: map[int32]int64{}}
		for n := range int32(parts) {
			state.Cursors[n+1] = sequence - 1
		}
		for round := range int64(5) {
			for n := range int32(parts) {
				report := &wire.PartReport{
					Part: string(wire.PartID("c", int(n+1))), Number: 5*sequence + round, FirstBucket: n * wire.AllBuckets / parts, EndBucket: (n + 1) * wire.AllBuckets / parts,
					Position: &wire.Position{Sequence: sequence, ArchiveBytes: sequence, Warnings: warnings}, State: state, Status: &wire.PartStatus{}, Taken: taken[n],
					Spans: []*wire.Span{{Start: sequence - 1, Ref: &wire.Ref{Length: 1}}}, Outbox: []*wire.Batch{{Sequence: sequence, Parcels: parcels}}, OutboxThrough: sequence,
				}
				if err := r.Adopt(time.Time{}, report); err != nil {
					b.Fatal(err)
				} else if taken[n] == nil {
					taken[n] = map[int32]int64{}
				}
				for _, mail := range r.Answer(time.Time{}, report).Mail {
					taken[n][mail.From] = mail.Batches[len(mail.Batches)-1].Sequence
				}
				r.IsDue(time.Time{})
			}
			r.Committed(r.BeginCommit(time.Time{}, false).Position)
		}
	}
}

// Part 3 takes nothing. Part 1 sends a megabyte to each of the others with every commit.
func TestMailForAPartThatIsAwayHoldsUpNoOtherMailUntilTheRootIsFull(t *testing.T) {
	const megabyte = 1 << 20
	r, data := Open(time.Time{}, Settings{Run: true, Parts: 3}, nil, nil), make([]byte, megabyte)
	report := func(number int32, sequence int64, state *wire.PartState) *wire.PartReport {
		return &wire.PartReport{
			Part: string(wire.PartID("c", int(number))), Number: sequence, FirstBucket: (number - 1) * wire.AllBuckets / 3, EndBucket: number * wire.AllBuckets / 3,
			Position: &wire.Position{Sequence: sequence}, State: state, Taken: state.GetCursors(),
		}
	}
	adoptAll(t, r, time.Time{}, report(3, 1, nil))
	var taken int64
	for sequence := int64(1); sequence == taken+1; sequence++ {
		sender := report(1, sequence, &wire.PartState{LastBatch: sequence})
		sender.Outbox = []*wire.Batch{{Sequence: sequence, Parcels: []*wire.Parcel{{Bucket: 500, Data: data}, {Bucket: 1000, Data: data}}}}
		sender.OutboxAfter, sender.OutboxThrough = taken, sequence
		receiver := report(2, 2*sequence, &wire.PartState{Cursors: map[int32]int64{1: taken}})
		adoptAll(t, r, time.Time{}, sender, receiver)
		for _, mail := range r.Answer(time.Time{}, receiver).Mail {
			taken = mail.Batches[0].Sequence
		}
		adoptAll(t, r, time.Time{}, report(2, 2*sequence+1, &wire.PartState{Cursors: map[int32]int64{1: taken}}))
		r.Committed(r.BeginCommit(time.Time{}, false).Position)
		if confirmed := r.Answer(time.Time{}, sender).ConfirmedBatch; confirmed > 0 || sequence > 1000 {
			t.Fatalf("after %d batches, %d are confirmed", sequence, confirmed)
		}
	}
	if !r.Answer(time.Time{}, report(1, 1, nil)).MailIsFull || r.Answer(time.Time{}, report(2, 1, nil)).MailIsFull {
		t.Error("only the part whose mail fills the root should be told to send no more")
	}
	if taken != heldBytes/megabyte {
		t.Errorf("part 2 got %d batches", taken)
	}
}

// Each of 64 parts has far more mail for part 1 than the root has room for. All report at once, with what their last answers allow.
func TestNoMailIsSentInVainWhileTheRootFills(t *testing.T) {
	const parts, batchBytes = 64, 600_000
	r, data := Open(time.Time{}, Settings{Run: true, Parts: parts}, nil, nil), make([]byte, batchBytes)
	r.AllowMail(256 << 20)
	answers := make([]*wire.PartAnswer, parts)
	for round := range int64(20) {
		var reports []*wire.PartReport
		for n := range int32(parts) {
			held := answers[n].GetMailHeld()
			report := &wire.PartReport{
				Part: string(wire.PartID("c", int(n+1))), Number: round + 1, FirstBucket: n * wire.AllBuckets / parts, EndBucket: (n + 1) * wire.AllBuckets / parts,
				Position: &wire.Position{Sequence: 1000}, State: &wire.PartState{LastBatch: 1000}, OutboxAfter: held, OutboxThrough: held, RefusesMail: true,
			}
			for left := max(answers[n].GetMailRoom()/batchBytes, 1); left > 0 && !answers[n].GetMailIsFull(); left-- {
				report.OutboxThrough++
				report.Outbox = append(report.Outbox, &wire.Batch{Sequence: report.OutboxThrough, Parcels: []*wire.Parcel{{Data: data}}})
			}
			reports = append(reports, report)
		}
		adoptAll(t, r, time.Time{}, reports...)
		for n, report := range reports {
			if answers[n] = r.Answer(time.Time{}, report); answers[n].MailHeld != report.OutboxThrough || len(answers[n].Mail) > 0 {
				t.Fatalf("in round %d, the root drops mail of part %d, or sends it some that it refuses", round, n+1)
			}
		}
	}
	if r.mailBytes < 128<<20 || !answers[1].MailIsFull {
		t.Errorf("the root holds only %d bytes", r.mailBytes)
	}
}
