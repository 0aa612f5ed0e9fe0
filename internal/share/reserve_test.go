package share

import (
	"fmt"
	"testing"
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
	place := s.Reserve(simTime(0), "a", 0, nil)
	if place == nil {
		t.Fatal("an idle worker has no place for it")
	}
	if open := len(crowd(s)); open != Ceiling(24)-1 {
		t.Errorf("%d requests are open beside it, under a ceiling of %d", open, Ceiling(24))
	}
	if s.Unreserve(simTime(0), place); len(crowd(s)) != 1 {
		t.Error("its place has not come free")
	}
}

func TestImportsThatHangCostCrawlsNoShareAndNoStart(t *testing.T) {
	simulate(t, simConfig{workers: 2, slots: 24}, func(t *testing.T, s *sim) {
		for _, w := range s.workers {
			s.importForEver(w, "a", 100)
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

// importForEver has so many imports ask for places again and again, and keep those until they are cut. It returns how many have one.
func (s *sim) importForEver(w *simWorker, tenant string, imports int) (open *int) {
	open = new(int)
	for range imports {
		var place *Place
		cuts := 0
		cut := func() {
			w.slicer.Unreserve(w.time(), place)
			place, cuts, *open = nil, cuts+1, *open-1
			w.step()
		}
		s.every(s.now, 0.5, func() {
			if place != nil {
				return
			}
			if place = w.slicer.Reserve(w.time(), tenant, cuts, cut); place != nil {
				*open++
			}
		})
	}
	return open
}

func TestAWorkerKeepsItsCeilingHoweverManyImportsItFetches(t *testing.T) {
	for _, imports := range []int{8, 24, 200} {
		for _, tenants := range []int{1, 3, 200} {
			s, open := NewSlicer(24), 0
			for i := range imports {
				if s.Reserve(simTime(0), fmt.Sprint(i%tenants), 0, nil) != nil {
					open++
				}
			}
			if crawls := len(crowd(s)); open < min(imports, 24) || crawls == 0 || open+crawls > Ceiling(24) {
				t.Errorf("%d of the %d imports of %d tenants are open, and %d requests of crawls", open, imports, tenants, crawls)
			}
		}
	}
}

func TestATenantsHangingImportsLeaveAnothersAPlaceOnABusyWorker(t *testing.T) {
	simulate(t, simConfig{workers: 1, slots: 24}, func(t *testing.T, s *sim) {
		s.importForEver(s.workers[0], "a", 100)
		s.add(giant(1, 0.3))
		s.run(60)
		other := s.importForEver(s.workers[0], "b", 1)
		for at := 62.0; at < 200; at += 0.25 {
			if s.run(at); *other != 1 {
				t.Fatalf("it has none at %v s", at)
			}
		}
	})
}
