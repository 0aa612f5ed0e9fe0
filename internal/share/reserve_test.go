package share

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

// crowd has new crawls start requests until no more may.
func crowd(s *Slicer) (open []*Request) {
	for {
		r := s.Start(simTime(0), s.Open(simTime(0), FlowOptions{Crawl: fmt.Sprint(len(s.flows))}), 0, nil)
		if r == nil {
			return open
		}
		open = append(open, r)
	}
}

func TestCrawlsLeaveAnImportItsPlaceUnderTheCeiling(t *testing.T) {
	s := NewSlicer(24)
	if !s.Reserve() {
		t.Fatal("an idle worker has no place for it")
	}
	if open := len(crowd(s)); open != Ceiling(24)-1 {
		t.Errorf("%d requests are open beside it, under a ceiling of %d", open, Ceiling(24))
	}
	if s.Unreserve(); len(crowd(s)) != 1 {
		t.Error("its place has not come free")
	}
}

func TestImportsThatHangCostCrawlsNoShareAndNoStart(t *testing.T) {
	simulate(t, simConfig{workers: 2, slots: 24}, func(t *testing.T, s *sim) {
		for i := range 200 {
			s.workers[i%2].slicer.Reserve()
		}
		s.add(giant(1, 0.3))
		s.add(giant(3, 1))
		s.add(crawlSpec{weight: 1, connections: 4, latency: 0.4, delay: 0.4})
		for at := 20.0; at < 300; at += 5 {
			s.at(at, func() { s.add(crawlSpec{weight: 1, connections: 1, latency: 0.1, delay: 0.1, pages: 20}) })
		}
		s.run(320)
		v := s.judge(t, 10)
		v.mustBeFair(t)
		v.mustBeQuick(t)
	})
}

func TestAWorkerKeepsItsCeilingHoweverManyImportsItFetches(t *testing.T) {
	const imports = 8
	s := NewSlicer(24)
	for range imports {
		s.Reserve()
	}
	var breach error
	if open := imports + len(crowd(s)); open > Ceiling(24) {
		breach = fmt.Errorf("%d requests are open, under a ceiling of %d", open, Ceiling(24))
	}
	knownbug.Shows(t, "750", breach)
}
