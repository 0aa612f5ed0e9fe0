package novelty

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"
)

func inDigits(zero rune, text string) string {
	return strings.Map(func(r rune) rune {
		if '0' <= r && r <= '9' {
			return zero + r - '0'
		}
		return r
	}, text)
}

func emptyCalendar(zero rune, era int) site {
	return home(func(r request) answer {
		month := time.Date(r.number("y"), time.Month(r.number("m")), 1, 0, 0, 0, 0, time.UTC)
		links := []string{month.AddDate(0, -1, 0).Format("/cal?y=2006&m=1"), month.AddDate(0, 1, 0).Format("/cal?y=2006&m=1")}
		return answer{title: inDigits(zero, fmt.Sprint(month.Month(), " ", month.Year()+era)), links: links}
	}, "/cal?y=2027&m=1")
}

func TestTrapsEndInAnyScriptAndEra(t *testing.T) {
	for _, zero := range "۰٠০０๐" {
		specimen{"a calendar with " + string(zero), emptyCalendar(zero, 0), 0, 3000}.checkTrap(t)
		whole(t, "a catalogue with "+string(zero), 1200, home(func(r request) answer {
			id := r.number("id")
			return answer{title: inDigits(zero, fmt.Sprint("Item ", id)), links: []string{fmt.Sprint("/item?id=", min(id+1, 1200))}, real: r.RequestURI()}
		}, "/item?id=1"))
	}
	for _, era := range eraOffsets {
		specimen{fmt.Sprint("the era ", era), emptyCalendar('0', int(era)), 0, 3000}.checkTrap(t)
	}
	for _, comma := range []string{"、", "・", "\u00a0", "&#12289;"} {
		specimen{"filters joined by " + comma, func(r request) answer {
			on := strings.Fields(r.text("f"))
			a := answer{title: "Shop", extra: "<h2>" + strings.Join(on, comma) + "</h2>"}
			for _, filter := range strings.Fields("赤 青 緑 黒 白 小型 大型 綿 毛 絹 麻 特価 新品 男性") {
				if !slices.Contains(on, filter) {
					a.links = append(a.links, "/?f="+url.PathEscape(strings.Join(slices.Sorted(slices.Values(append(on, filter))), " ")))
				}
			}
			return a
		}, 0, 3000}.checkTrap(t)
	}
}

func FuzzSpeller(f *testing.F) {
	f.Add("صفحه ۲۱، ۴۲۰۰۰ &#1777;&nbsp;&amp;&", uint16(2027))
	f.Fuzz(func(t *testing.T, text string, n uint16) {
		number := fmt.Sprint(" ", n%10_000)
		text += inDigits('۰', number)
		if got := string(new(speller).inASCII([]byte(text))); len(got) > len(text) || !strings.HasSuffix(got, number) {
			t.Errorf("%q is spelt %q", text, got)
		}
	})
}
