package public_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
)

func TestTheIndexCollapsesLinesAlsoAcrossThePartsOfALongAnswer(t *testing.T) {
	l := open(t)
	p := l.publish("news", api.AccessPublic) + "/cdx?url=a.test/*"
	var records [][5]string
	for i := range 2520 { // Seven pages are captured on 360 days each. The text changes after each 700 captures, and back.
		day := time.Date(2020, 1, 1+i%360, 0, 0, 0, 0, time.UTC).Format("01-02")
		records = append(records, [5]string{"response", fmt.Sprint("http://a.test/", i/360), day, "200 OK", fmt.Sprint(i / 700 % 2)})
	}
	l.imported("news", records...)
	for query, lines := range map[string]int{
		"": 2520, "&collapse=digest": 4, "&collapse=digest&fl=url&output=json": 4, "&collapse=digest&limit=3": 3, "&collapse=digest&sort=reverse": 4,
		"&collapse=urlkey": 7, "&collapse=timestamp:6": 7 * 12,
	} {
		get(t, 200, p+query).says("\n", lines)
	}
	for _, query := range []string{"&collapse=colour", "&collapse=digest:0", "&collapse=digest&closest=2020", "&page=2", "&from=May"} {
		get(t, 400, p+query).has("Content-Type", "application/problem+json").says(`"detail":`, 1).says("<html", 0)
	}
}
