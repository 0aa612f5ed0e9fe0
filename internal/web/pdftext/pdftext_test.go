package pdftext

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/klippa-app/go-pdfium"
)

// pdfOf has no table of its objects, which PDFium then makes. The forms are objects 10, 11, ...
func pdfOf(content string, forms ...string) []byte {
	stream := func(number int, fields, data string) string {
		return fmt.Sprintf("%d 0 obj<<%s/Length %d>>stream\n%s\nendstream endobj\n", number, fields, len(data), data)
	}
	pdf := `%PDF-1.4
1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj
2 0 obj<</Type/Pages/Kids[3 0 R]/Count 1>>endobj
3 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 600 800]/Contents 4 0 R/Resources<</XObject<</X 10 0 R>>/Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>>>endobj
5 0 obj<</Title(Annual report)>>endobj
` + stream(4, "", content)
	for i, form := range forms {
		pdf += stream(10+i, fmt.Sprintf("/Subtype/Form/BBox[0 0 9 9]/Resources<</XObject<</X %d 0 R>>>>", 11+i), form)
	}
	return []byte(pdf + "trailer<</Root 1 0 R/Info 5 0 R>>\n%%EOF")
}

// One test has all cases, since a child takes seconds to start.
func TestAHostilePDFCostsOnlyItsOwnTenant(t *testing.T) {
	if os.Getenv("FAIRSHARE_TEST_LONG") == "" || testing.Short() {
		t.Skip("set FAIRSHARE_TEST_LONG=1")
	}
	r := NewReader(MostMemory)
	defer r.Close()
	good := pdfOf("BT /F 12 Tf 50 700 Td (The river rose) Tj ET")
	readGood := func() {
		t.Helper()
		if doc, err := r.Read(t.Context(), "library", Request{Content: good}); err != nil || doc.CPU <= 0 || doc != (Document{"Annual report", "The river rose\n", false, doc.CPU}) {
			t.Fatalf("a good PDF gives %+v and %v", doc, err)
		}
	}
	readGood()
	first, many := r.child, strings.Repeat("/X Do ", 100)
	bomb := pdfOf(many, many, many, many, many, many, "0 0 1 1 re f") // a million million rectangles
	for name, limit := range map[string]time.Duration{"time": 50 * time.Millisecond, "memory": time.Minute} {
		r.timeLimit = limit
		if doc, err := r.Read(t.Context(), "vandal", Request{Content: bomb}); err != nil || strings.TrimSpace(doc.Text) != "" || !doc.IsCut || name == "time" && doc.CPU < limit {
			t.Errorf("past the limit of %s, a PDF gives %+v and %v", name, doc, err)
		}
	}
	r.timeLimit = time.Minute
	if doc, err := r.Read(t.Context(), "vandal", Request{Content: []byte("%PDF-1.4 and no more")}); err != nil || doc != (Document{CPU: doc.CPU}) {
		t.Errorf("a broken PDF gives %+v and %v", doc, err)
	}
	if doc, err := r.Read(t.Context(), "vandal", Request{Content: []byte("<title>A</title><p>b"), IsPage: true, ContentType: "text/html"}); err != nil || doc.Title+doc.Text != "Ab" {
		t.Errorf("a page gives %+v and %v", doc, err)
	}

	leave, _ := r.enter(t.Context(), "vandal")
	ended, end := context.WithCancel(t.Context())
	end()
	if _, err := r.enter(ended, "vandal"); err == nil {
		t.Error("a tenant has two PDFs in hand")
	}
	readGood()
	if leave(); r.child != first {
		t.Error("the child has not lasted")
	}

	first.process.Process.Kill()
	if _, err := r.Read(t.Context(), "library", Request{Content: good}); err == nil || r.child != nil {
		t.Errorf("the child's death gives %v, and must not pass for an empty PDF", err)
	}
}

func TestAPageIsReadWithoutCompilingPDFium(t *testing.T) {
	e := engine{pool: func() (pdfium.Pool, error) { return nil, errors.New("PDFium was asked for") }}
	var doc Document
	if err := e.Read(Request{Content: []byte("<title>One</title>two"), IsPage: true, ContentType: "text/html"}, &doc); err != nil || doc.Title != "One" {
		t.Errorf("it read %+v: %v", doc, err)
	}
}
