package index

import "testing"

func TestACaptureStandsOnlyForOneThatIsNoBetter(t *testing.T) {
	rising := []Entry{
		{Status: 302, Kind: KindAlias}, {Status: 200, Kind: KindChallenge}, {Status: 404}, {Status: 302}, {Status: 301}, {Status: 200, Kind: KindNotice},
		{Status: 200, Truncated: "length", Bytes: 1}, {Status: 200, Truncated: "length", Bytes: 2}, {Status: 200},
	}
	for i, later := range rising {
		for j, earlier := range rising {
			later.URL, earlier.URL = "http://a.test/", "http://a.test/"
			if got := later.StandsFor(&earlier); got != (i >= j) {
				t.Errorf("%+v stands for %+v: %v", later, earlier, got)
			}
			if earlier.URL += "other"; later.StandsFor(&earlier) {
				t.Errorf("%+v stands for another URL", later)
			}
		}
	}
}
