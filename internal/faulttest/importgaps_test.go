package faulttest

// These tests show what is still wrong with imports, mostly with what earlier formats have written.

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func breachIf(isBroken bool, how string) error {
	if isBroken {
		return errors.New(how)
	}
	return nil
}

// asBeforeFormat15 returns a collection's WARC without the records that carry labels and the mark of signing in.
func asBeforeFormat15(warc string) (old string) {
	const start = "WARC/1."
	for _, record := range strings.Split(warc, start) {
		if strings.Contains(record, "\r\nWARC-Type: response\r\n") {
			old += start + record
		}
	}
	return old
}

func TestAPartThatHasLeftTheLedgerIsWithheldWithALaterOne(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		const url = "http://old.test/"
		o := n.offer(map[string]string{nameInPart(1): oldPage(url), nameInPart(2): signedInRequest(url)})
		for part := 1; part <= 2; part++ {
			n.awaitImport(new(n.importList(o, fmt.Sprintf(`, "part": %d, "parts": 2`, part))), crawl.Finished)
			time.Sleep(5 * time.Minute)
		}
		knownbug.Shows(t, "5124", breachIf(n.isPublic(url), "a page of a signed-in crawl is public"))
	})
}

func TestAnImportOfAnOlderDownloadIsWithheldIfThatHasAWithheldCapture(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.imported("a.warc", signedInRequest("http://members.test/")+oldPage("http://members.test/"))
		copied := n.importCopy("copy", asBeforeFormat15(n.downloadNews("").warc))
		if copied.Progress.Saved != 1 {
			n.Fatalf("the copy has %d captures", copied.Progress.Saved)
		}
		knownbug.Shows(t, "5125", breachIf(!copied.Withheld, "the copy is not withheld"))
	})
}

func TestAnImportOfAnOlderDownloadTakesNoImportedAnswerToAPOSTForAPage(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const url = "http://old.test/form"
		posted := foreignRecord("request", url, "", "POST /form HTTP/1.1\r\nContent-Length: 3\r\n\r\na=1")
		n.imported("a.warc", posted+oldFile(url, "text/html", "Thank you"))
		showsAnswer := func(collection string) bool {
			listed := n.requestsIn(collection)
			return strings.Contains(listed, "/form") && !strings.Contains(listed, "__wb_method=post")
		}
		if showsAnswer("news") {
			n.Fatal("the first import takes the answer for the page")
		}
		n.importCopy("copy", asBeforeFormat15(n.downloadNews("").warc))
		knownbug.Shows(t, "5120", breachIf(showsAnswer("copy"), "the answer to a POST is listed as the form's page"))
	})
}

func TestTheDownloadOfASiteThatWasImportedWithoutReferersHasWhatItsScriptsLoaded(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const data = "http://api.test/data"
		n.imported("a.warc", oldFile("http://old.test/", "text/html", `<script>fetch("http://api" + ".test/data")</script>`)+oldFile(data, "application/json", "[]"))
		knownbug.Shows(t, "5127", breachIf(!slices.Contains(n.downloadNews("site=old.test").listed, data), "the download lacks the data"))
	})
}

func TestAnImportOfAPartsDownloadIsWithheldIfThePartIs(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const url = "http://old.test/"
		o := n.offer(map[string]string{nameInPart(1): oldPage(url), nameInPart(2): signedInRequest(url)})
		n.awaitImport(new(n.importList(o, `, "part": 2, "parts": 2`)), crawl.Finished)
		part := n.importList(o, `, "part": 1, "parts": 2`)
		if n.awaitImport(&part, crawl.Finished); !part.Withheld {
			n.Fatal("the part is not withheld")
		}
		copied := n.importCopy("copy", n.ask(&n.api, "GET /v1/crawls/"+part.ID+"/wacz", "").Body.String())
		knownbug.Shows(t, "5241", breachIf(!copied.Withheld, "the copy is not withheld"))
	})
}
