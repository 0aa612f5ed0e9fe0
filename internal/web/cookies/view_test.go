package cookies

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// compare takes what each visitor is shown in the nth of all views.
func compare(first, second func(n int) string) (verdict Verdict, views int) {
	var c Comparison
	for ; verdict == ""; views++ {
		show := second
		if c.IsFirstsTurn() {
			show = first
		}
		c, verdict = c.After(ViewOf(200, "text/html", []byte(show(views))))
	}
	return verdict, views
}

func TestOnlyWhatTheFirstVisitorIsAlwaysShownAndTheSecondNeverCounts(t *testing.T) {
	for name, c := range map[string]struct {
		first, second string
		want          Verdict
	}{
		"one page":         {"<title>A</title>Text", "<title>A</title>Text", Alike},
		"a banner":         {"<p>Text", "<p>Text<p>We use cookies", Alike},
		"a clock":          {"<p>Text<p>It is NOW", "<p>Text<p>It is NOW", Alike},
		"tokens":           {"<a href=/?t=a8f5f167f44f4964><script>1</script>", "<a href=/?t=4694f44f761f5f8a><script>2</script>", Alike},
		"a form":           {"<title>Results</title>NOW", "<title>Search</title>NOW", OtherPage},
		"a teaser":         {"<p>Begin<p>End<p>NOW", "<p>Begin<p>NOW", Unsure},
		"a blurred scan":   {"<img src=/scan.jpg>", "<img src=/blurred.jpg>", Unsure},
		"another language": {"<html lang=cy>2027", "<html lang=en>2027", Unsure},
	} {
		at := func(page string) func(int) string {
			return func(n int) string { return strings.ReplaceAll(page, "NOW", fmt.Sprint(n)) }
		}
		if got, _ := compare(at(c.first), at(c.second)); got != c.want {
			t.Errorf("%s: the verdict is %s", name, got)
		}
	}
}

func TestNoRandomOffersHideAMissingPartOrProlongAComparison(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		offers := func(int) (page string) {
			for range seed {
				page += fmt.Sprint("<p>Offer ", random.Uint64N(2*seed))
			}
			return page
		}
		if got, views := compare(func(n int) string { return offers(n) + "<p>Results" }, offers); got != Unsure || views > maxViews {
			t.Fatalf("seed %d: the verdict is %s after %d views", seed, got, views)
		}
	}
}

func FuzzView(f *testing.F) {
	f.Add("<title>A</title><a href=/b>B</a><script>c", "a=1&lang=cy&%zz&sprache=%ff")
	f.Fuzz(func(t *testing.T, page, query string) {
		same := func(int) string { return page }
		if got, views := compare(same, same); got != Alike || views != 2 {
			t.Errorf("the verdict on a page and itself is %s after %d views", got, views)
		}
		if witness := Witness("http://a.test/doc?"+query, ""); strings.Count(query, "&") < maxParameters-1 && len(Choices(witness)) > 0 {
			t.Errorf("%s still chooses", witness)
		}
	})
}

func TestAWitnessIsItsLinkWithoutTheChoice(t *testing.T) {
	const site = "http://a.test"
	for link, want := range map[string][]string{
		"/doc?id=7&lang=cy&q=a%26b": {"/doc?id=7&q=a%26b&fairshare-check=1", "lang=cy"},
		"/?currency=EUR&lang=cy":    {"/?fairshare-check=1", "currency=EUR", "lang=cy"},
		"/lang/cy":                  {"", "/lang/=cy"},
		"/doc/en":                   {"/list?page=2&fairshare-check=1", "/doc/=en"},
		"/cy/hafan?lang=cy":         {"/list?page=2&fairshare-check=1", "lang=cy"},
		"/welsh/?lang=cy":           {"/list?page=2&fairshare-check=1", "lang=cy"},
		"/?country=276&lang=de":     {"/list?page=2&fairshare-check=1", "lang=de"},
		"/?cc=DE&lang=de":           {"/list?page=2&fairshare-check=1", "lang=de"},
	} {
		got := []string{strings.TrimPrefix(Witness(site+link, site+"/list?page=2"), site)}
		for _, c := range Choices(site + link) {
			got = append(got, c.Name+"="+c.Value)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s is taken apart into %q", link, got)
		}
	}
}
