package importer

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/worker/bulkhead"
)

type server func(*http.Request) (status int, body string)

func (s server) RoundTrip(r *http.Request) (*http.Response, error) {
	status, body := s(r)
	return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func sourceAt(s server) *source {
	seat := bulkhead.NewScheduler(1, 1, 0, nil).Seat(new(bulkhead.Queue))
	return &source{list: "http://list.test/0", transport: s, seat: seat, large: semaphore.NewWeighted(1)}
}

// listPage has two of some files, from the one that the request names.
func listPage(r *http.Request, names []string, signature int64) string {
	first, next := must(strconv.Atoi(r.URL.Path[1:])), "null"
	if first+2 < len(names) {
		next = fmt.Sprintf(`"/%d"`, first+2)
	}
	var files []string
	for _, name := range names[first:min(first+2, len(names))] {
		files = append(files, fmt.Sprintf(`{"filename": %q, "locations": ["http://files.test/%[1]s?%d"]}`, name, signature))
	}
	return fmt.Sprintf(`{"count": %d, "next": %s, "files": [%s]}`, len(names), next, strings.Join(files, ","))
}

func listOf(ctx context.Context, s *source) (files []*wire.ImportFile, names string) {
	for file, err := range s.files(ctx) {
		files, names = append(files, must(file, err)), names+file.Name
	}
	return files, names
}

func TestAListWhosePagesShiftGivesEachFileOnce(t *testing.T) {
	names := strings.Split("abcdef", "")
	s := sourceAt(func(r *http.Request) (int, string) {
		defer func() { names = slices.DeleteFunc(names, func(name string) bool { return name == "a" }) }()
		return http.StatusOK, listPage(r, names, 0)
	})
	if files, got := listOf(t.Context(), s); len(files) != 6 || !strings.Contains(got, "c") {
		t.Errorf("got %s", got)
	}
}

func TestAListThatNeverRestsGivesEachFileThatStays(t *testing.T) {
	for name, change := range map[string]func(names []string, added string, request int) []string{
		"grows at its end":    func(names []string, added string, _ int) []string { return append(names, added) },
		"grows at its start":  func(names []string, added string, _ int) []string { return slices.Insert(names, 0, added) },
		"grows in its middle": func(names []string, added string, _ int) []string { return slices.Insert(names, 3, added) },
		"hides a loss": func(names []string, added string, request int) []string {
			if request == 1 {
				names = append(names[1:], "later")
			}
			return append(names, added)
		},
		"grows, and loses some": func(names []string, added string, request int) []string {
			if request%5 == 1 {
				return slices.DeleteFunc(names, func(name string) bool { return name == "-" || name == fmt.Sprint(request-1) })
			}
			return append(names, added)
		},
	} {
		names, requests := strings.Split("-abcdefghijk", ""), 0
		files, got := listOf(t.Context(), sourceAt(func(r *http.Request) (int, string) {
			page := listPage(r, names, 0)
			requests++
			names = change(names, fmt.Sprint(requests), requests)
			return http.StatusOK, page
		}))
		for _, want := range strings.Split("abcdefghijk", "") {
			if others := slices.DeleteFunc(slices.Clone(files), func(f *wire.ImportFile) bool { return f.Name == want }); len(others) != len(files)-1 {
				t.Errorf("a list that %s gives %s, and not one %s", name, got, want)
			}
		}
	}
}

func TestPassingTroubleCostsNoFile(t *testing.T) {
	for name, c := range map[string]struct {
		status func(age, ofLink time.Duration, file string) int
		want   string
	}{
		"links expire": {func(_, ofLink time.Duration, _ string) int { return statusIf(ofLink > 15*time.Second, 403) }, "abcde"},
		"short outage": {func(age, _ time.Duration, _ string) int { return statusIf(age < 100*time.Second, 503) }, "abcde"},
		"one timeout":  {func(age, _ time.Duration, _ string) int { return statusIf(age < 11*time.Second, 408) }, "abcde"},
		"long outage":  {func(_, _ time.Duration, _ string) int { return 503 }, "paused"},
		"one bad file": {func(_, _ time.Duration, file string) int { return statusIf(file == "b", 500) }, "a-cde"},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			s := sourceAt(func(r *http.Request) (int, string) {
				if r.Host == "list.test" {
					return http.StatusOK, listPage(r, strings.Split("abcde", ""), time.Now().Unix())
				}
				signed := time.Unix(must(strconv.ParseInt(r.URL.RawQuery, 10, 64)), 0)
				return c.status(time.Since(began), time.Since(signed), r.URL.Path[1:]), r.URL.Path[1:]
			})
			files, _ := listOf(t.Context(), s)
			var got string
			for _, file := range files {
				time.Sleep(10 * time.Second)
				problem, err := s.obtain(t.Context(), file, func(body io.Reader) error { got += string(must(io.ReadAll(body))); return nil })
				if err != nil {
					got += "paused"
					break
				} else if problem != nil {
					got += "-"
				}
			}
			if got != c.want {
				t.Errorf("%s: got %s", name, got)
			}
		})
	}
}

func statusIf(fails bool, status int) int {
	if fails {
		return status
	}
	return http.StatusOK
}

func TestATenantsLargeListsAreReadOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		padded := func(bytes int) server {
			return func(r *http.Request) (int, string) {
				return http.StatusOK, listPage(r, []string{"a"}, 0) + strings.Repeat(" ", bytes)
			}
		}
		first, second, small := sourceAt(padded(2*usualPageBytes)), sourceAt(padded(2*usualPageBytes)), sourceAt(padded(0))
		second.large, small.large = first.large, first.large
		listOf(t.Context(), first)
		listOf(t.Context(), small)
		read := make(chan string, 1)
		go func() { _, names := listOf(t.Context(), second); read <- names }()
		if synctest.Wait(); len(read) > 0 {
			t.Error("two were read at once")
		}
		if first.shrink(); <-read != "a" {
			t.Error("the second lacks its file")
		}
	})
}

func TestAFileThatATieAtAPagesEndHidesIsFoundOnShorterPages(t *testing.T) {
	for heedsSize, want := range map[bool]int{true: 6, false: 5} {
		s := sourceAt(func(r *http.Request) (int, string) {
			if heedsSize && r.URL.Query().Has("page_size") {
				r.URL.Path = "/3"
			}
			names := strings.Split("abcdef", "")
			if r.URL.Path == "/2" {
				names[1], names[2] = names[2], names[1]
			} else if r.URL.Path == "/3" {
				names[2], names[3] = names[3], names[2]
			}
			return http.StatusOK, listPage(r, names, 0)
		})
		if files, got := listOf(t.Context(), s); len(files) != want || s.unlisted != 6-want {
			t.Errorf("got %s, and %d are said to be missing", got, s.unlisted)
		}
	}
}
