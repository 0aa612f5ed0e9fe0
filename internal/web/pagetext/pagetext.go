// Package pagetext is the one way to the words that a reader sees in a saved page. It runs no script, and reads no style sheet.
// A text has a line for each paragraph, and one space between words.
package pagetext

import (
	"bytes"
	"context"
	"io"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/links"
	"github.com/harborlight/fairshare/internal/web/pdftext"
)

// A page is read up to maxPageBytes.
const maxPageBytes = 4 << 20

const plainType = "text/plain; charset=utf-8"

// A Page is what a document says.
type Page struct {
	Title, Text string
	IsCut       bool // It is a PDF that is too large, or took too long to read.
	IsPart      bool // The text is only that of Options.Part.
}

// Options say what Extract reads. With the zero value, that is all of HTML and plain text.
type Options struct {
	// Part, unless nil, limits the text of HTML that has such a part.
	Part *Part
	// PDFs, unless nil, reads those, in the turn of the Tenant.
	PDFs   *pdftext.Reader
	Tenant string
	// Apart has the process of the PDFs read all other documents too, and whole. That is for one which may end a process.
	Apart bool
	// Pay, unless nil, is told how much CPU that process has spent.
	Pay func(time.Duration)
}

// Extract takes a document whose content encoding has been undone. A broken one has as much text as can be read.
// An error says nothing about the document: the context has ended, or the process for PDFs has failed.
func Extract(ctx context.Context, content []byte, contentType string, o Options) (p Page, err error) {
	if o.PDFs != nil && pdftext.IsPDF(content) {
		raw, err := o.ask(ctx, pdftext.Request{Content: content})
		_, title := links.Text([]byte(strings.ReplaceAll(raw.Title, "\n", " ")), plainType)
		_, text := links.Text([]byte(raw.Text), plainType)
		return Page{Title: title, Text: text, IsCut: raw.IsCut}, err
	}
	content = content[:min(len(content), maxPageBytes)]
	if o.Apart {
		raw, err := o.ask(ctx, pdftext.Request{Content: content, IsPage: true, ContentType: contentType})
		return Page{Title: raw.Title, Text: raw.Text}, err
	}
	if p.Title, p.Text = links.Text(content, contentType); o.Part != nil {
		if page, isMarkup := links.Decode(content, contentType); isMarkup {
			if text, found := o.Part.textIn(page); found {
				p.Text, p.IsPart = text, true
			}
		}
	}
	return p, nil
}

func (o Options) ask(ctx context.Context, request pdftext.Request) (pdftext.Document, error) {
	doc, err := o.PDFs.Read(ctx, o.Tenant, request)
	if o.Pay != nil {
		o.Pay(doc.CPU)
	}
	return doc, err
}

// Saved is Extract for an HTTP response.
func Saved(ctx context.Context, response io.Reader, o Options) (Page, error) {
	limit := maxPageBytes
	if o.PDFs != nil {
		limit = pdftext.MaxBytes
	}
	var wire bytes.Buffer
	_, _ = wire.ReadFrom(io.LimitReader(response, int64(limit))) // What came before a failure still counts.
	_, header, content := fetch.ParseSaved(wire.Bytes(), limit)
	page, err := Extract(ctx, content, strings.Join(header.Values("Content-Type"), ","), o)
	page.IsCut = page.IsCut || o.PDFs != nil && max(wire.Len(), len(content)) >= limit && pdftext.IsPDF(content)
	return page, err
}

// Of returns the text of an HTTP response that is HTML or plain text.
func Of(response io.Reader) string {
	p, _ := Saved(context.Background(), response, Options{}) // Only PDFs can fail.
	return p.Text
}

// HasNoScripts is true of an HTTP response that is whole, and that a crawl has no reason to run.
func HasNoScripts(url string, response io.Reader) bool {
	saved, err := io.ReadAll(io.LimitReader(response, maxPageBytes))
	_, header, content := fetch.ParseSaved(saved, maxPageBytes)
	doc := links.Document{URL: url, ContentType: strings.Join(header.Values("Content-Type"), ","), Body: content, Unrendered: true}
	summary := new(links.Finder).Find(doc, func([]byte, crawl.Hop) {})
	return err == nil && max(len(saved), len(content)) < maxPageBytes && summary.Scripts == 0 && !summary.CutShort
}
