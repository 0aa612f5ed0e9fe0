package partition

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestThePartsOfACrawlThatWaitsForSealingSaySoAndReportNoCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newAlbum(t, rand.New(rand.NewPCG(1, 0)), 3, func(*crawl.Limits) {})
		d.crashes = false
		d.run(func() bool { return d.head.Position.GetSaved() > 10 })
		wantWait := func(want bool, when string) {
			t.Helper()
			for _, b := range d.parts {
				d.callRoot(b)
				limit, report := b.p.Demand(b.now).Limit, b.p.Report(b.now)
				isBare := report.Position == nil && len(report.Spans)+len(report.Outbox) == 0
				if (limit == string(crawl.BySealing)) != want || isBare != want {
					t.Errorf("%s, a part's limit is %q, and its report is bare: %v", when, limit, isBare)
				}
			}
		}
		wantWait(false, "at first")
		d.parts[0].commitSpans(maxUnsealedSpans + 1)
		d.callRoot(d.parts[0])
		d.commitRoot()
		wantWait(true, "with too many spans")

		time.Sleep(time.Minute)
		for _, b := range d.parts {
			b.now = time.Now()
		}
		wantWait(true, "a minute later")
		d.root.Committed(time.Now(), d.root.BeginCommit(time.Now()), &wire.CommitResult{SealedBytes: d.head.Position.ArchiveBytes})
		if d.root.HearsFewParts(time.Now().Add(-time.Second)) {
			t.Error("the root takes the parts for silent, and would move")
		}
		wantWait(false, "once they are sealed")
	})
}

func TestAPartSendsNoMailWhileTheRootHasNoRoomForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 0))
		d := newMesh(random).bench(t, random, 3, func(*crawl.Spec) {})
		d.crashes = false
		d.start()
		p := d.parts[0].p
		d.run(func() bool { return len(p.Report(time.Now()).Outbox) > 0 })
		before := p.Report(time.Now())
		for _, isFull := range []bool{true, false} {
			p.Answered(time.Now(), &wire.PartAnswer{MailHeld: before.OutboxAfter, MailIsFull: isFull})
			r := p.Report(time.Now())
			if (len(r.Outbox) == 0) != isFull || (r.OutboxThrough == r.OutboxAfter) != isFull {
				t.Errorf("the root is full: %v. The report has %d batches, from %d to %d", isFull, len(r.Outbox), r.OutboxAfter, r.OutboxThrough)
			}
		}
	})
}

func TestAPartWhoseMailIsNotTakenBlamesTheOtherPartsAndNotTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newAlbum(t, rand.New(rand.NewPCG(1, 0)), 2, func(*crawl.Limits) {}).parts[0]
		b.p.division.news = []*wire.Parcel{{Bucket: wire.AllBuckets - 1, Data: make([]byte, maxUnconfirmedMailBytes)}}
		b.p.commitLog.changes.results++
		if b.commit(); b.p.Demand(b.now).Limit != string(crawl.ByParts) {
			t.Errorf("its limit is %q", b.p.Demand(b.now).Limit)
		}
	})
}

func TestAHolderTakesRecordsOnlyWhileItsNextCommitIsSmall(t *testing.T) {
	b := newBench(t, func(*crawl.Spec) {})
	var charged int64
	b.p.cfg.ChargeRecords = func(bytes int64) { charged += bytes }
	request := &wire.ExchangeRequest{Loan: "l", Sequence: 1, Records: []*wire.Records{{Records: make([]byte, maxTakenBytes/4)}}}
	for ; request.Sequence <= 4; request.Sequence++ {
		b.p.Exchange(b.now, request, time.Minute) // Its reply is lost.
		reply := b.p.Exchange(b.now, request, time.Minute)
		if request.Receipt = reply.Receipt; reply.TakesRecords != (request.Sequence < 4) || charged != request.Sequence*maxTakenBytes/4 {
			t.Fatalf("after %d exchanges it is charged %d bytes, and takes more: %v", request.Sequence, charged, reply.TakesRecords)
		}
	}
}
