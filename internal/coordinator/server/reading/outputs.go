package reading

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
)

// summaryWait is how long a poll waits for an archive from an older release to be
// indexed, before it gets the counts so far.
const summaryWait = 2 * time.Second

const cdxjType = "text/x-cdxj"

// An output is a file that is derived from a crawl's archive.
type output struct {
	format               export.Format
	mediaType, extension string
	summary              string
}

func (s *Service) addOutputRoutes(r *httpapi.Router) {
	for _, o := range []output{
		{export.FormatWACZ, waczType, ".wacz", "Download a WACZ 1.1.1 package, for replay"},
		{export.FormatCDXJ, cdxjType, ".cdxj", "Download a sorted CDXJ index of the WARC"},
		{export.FormatLog, "text/plain", ".log", "Download the crawl log, in Heritrix's twelve fields"},
		{export.FormatText, "application/x-ndjson", ".jsonl", "Download a line of JSON for each page, with its text, for a search engine"},
	} {
		rt := o.route(outputReplies(r, o.mediaType, nil))
		httpapi.Add(r, rt, func(ctx context.Context, caller httpapi.Caller, in *OutputInput) (*huma.StreamResponse, error) {
			return s.downloadOutput(ctx, caller, o, in)
		})
	}
	report := reportOutput().route(outputReplies(r, "application/json", r.Schema(reflect.TypeFor[export.Report]())))
	report.Details += " To poll, use ?top=. That is cheap at any size."
	httpapi.Add(r, report, s.report)
	s.addSeedsRoute(r)
	httpapi.Add(r, httpapi.Route{ID: "get-activity", Method: http.MethodGet, Path: "/v1/crawls/{id}/activity", Access: httpapi.Reader,
		Summary: "Show the latest URLs, errors and busiest hosts. It is cheap to poll at any size"}, s.activity)
}

func reportOutput() output {
	return output{export.FormatReport, "application/json", ".report.json",
		"Get totals by seed, host, status, MIME type, and reason for skipping"}
}

func (o output) route(replies map[string]*huma.Response) httpapi.Route {
	return httpapi.Route{ID: "download-" + string(o.format), Method: http.MethodGet, Path: "/v1/crawls/{id}/" + string(o.format), Access: httpapi.Reader,
		Narrow: httpapi.OneCrawl, Work: httpapi.Download, Accepts: httpapi.SignedLink,
		Summary: o.summary, Replies: replies,
		Details: resuming + " A reader that makes many requests while the crawl runs needs ?version=, the number that begins the ETag."}
}

func outputReplies(r *httpapi.Router, mediaType string, schema *huma.Schema) map[string]*huma.Response {
	replies := downloadReplies(r, mediaType, schema)
	replies["202"] = &huma.Response{
		Description: "Only with Prefer: it is not ready yet. Ask the same coordinator for the Location.",
		Content:     map[string]*huma.MediaType{"application/json": {Schema: r.Schema(reflect.TypeFor[export.Pending]())}},
	}
	return replies
}

// OutputInput is exported because huma reads only such embedded fields.
type OutputInput struct {
	httpapi.CrawlPath
	TransferInput
	Signature string         `query:"signature" doc:"From a download link, in place of a token."`
	Version   int64          `query:"version" minimum:"1" doc:"The output as it was when the WARC had this length."`
	AsOf      string         `query:"as_of" maxLength:"2000" doc:"From Content-Location. For a report: the skips and seeds that it showed then. For an import: the crawls in which its originals were looked up."`
	Originals httpapi.Choice `query:"originals" doc:"Has a WARC, WACZ or CDXJ stand alone: with the records of the crawls that this one retries before its own, and after them the originals of its revisits and the embeds that it has left to earlier runs. It is the default only for a retry's WACZ."`
	Retried   bool           `query:"retried" doc:"For a WACZ or CDXJ that is replayed together with a retry: its index leaves out the responses that were cut short or have an error that may pass."`
	Text      bool           `query:"text" doc:"For a WACZ: its list of pages has their text, which a viewer can search."`
}

// TransferInput says how an output is to be sent. It is exported for the same reason.
type TransferInput struct {
	RangeInput
	Prefer string `header:"Prefer" doc:"With wait=SECONDS, an output that takes longer to prepare is answered with 202."`

	wantsAll bool
}

// Resolve is huma's hook for what the tags cannot say. HTTP/1.0 could not tell a broken download of unknown length from a whole one.
func (in *TransferInput) Resolve(ctx huma.Context) []error {
	r, _ := humago.Unwrap(ctx)
	in.wantsAll = r.Method == http.MethodGet && r.ProtoAtLeast(1, 1) && !hasOneRange(in.Range) && r.Header.Get("If-None-Match") == ""
	return nil
}

// giveUp returns nil for a client that will wait however long it takes.
func (in *TransferInput) giveUp() <-chan time.Time {
	for preference := range strings.SplitSeq(in.Prefer, ",") {
		if text, ok := strings.CutPrefix(strings.TrimSpace(preference), "wait="); ok {
			if seconds, err := strconv.ParseUint(text, 10, 16); err == nil {
				return time.After(time.Duration(seconds) * time.Second)
			}
		}
	}
	return nil
}

// openOutput opens the version that is asked for, or being resumed, or else the latest.
func (s *Service) openOutput(ctx context.Context, c export.Crawl, format export.Format, in *OutputInput) (*export.Output, error) {
	giveUp := in.giveUp()
	tag := strings.SplitN(strings.Trim(in.IfRange, `"`), "-", 3)
	c.Streams, c.Resumes = in.wantsAll, strings.Trim(in.IfRange, `"`)
	if format != export.FormatReport {
		c.Edition = in.AsOf
	}
	then := c
	if in.AsOf != "" && format == export.FormatReport {
		var ok bool
		if then, ok = c.AsOf(in.AsOf); !ok {
			return nil, archive.ErrNoVersion
		}
	} else if len(tag) == 3 && hasOneRange(in.Range) && (in.Version == 0 || tag[0] == strconv.FormatInt(in.Version, 10)) {
		then, _ = c.AsOf(tag[2])
	}
	if in.Version != 0 {
		return s.cfg.Exports.Open(ctx, then, format, in.Version, giveUp)
	}
	if resumed, err := strconv.ParseInt(tag[0], 10, 64); err == nil && hasOneRange(in.Range) {
		if out, err := s.cfg.Exports.Open(ctx, then, format, resumed, giveUp); !errors.Is(err, archive.ErrNoVersion) {
			return out, err
		}
	}
	return s.cfg.Exports.Open(ctx, c, format, c.Version, giveUp)
}

func (s *Service) downloadOutput(ctx context.Context, caller httpapi.Caller, o output, in *OutputInput) (*huma.StreamResponse, error) {
	c, err := s.exportableAs(ctx, caller, in.ID, o.format, in.Originals)
	if err != nil {
		return nil, err
	}
	c.Retried = in.Retried
	if o.format == export.FormatText || o.format == export.FormatWACZ && in.Text {
		if c.Text, err = s.textOf(ctx, caller, in.ID); err != nil {
			return nil, err
		}
	}
	out, err := s.openOutput(ctx, c, o.format, in)
	return s.send(out, err, &in.TransferInput, func(w http.ResponseWriter, r *http.Request) {
		attach(w, o.mediaType, s.stemOf(r, caller, c.ID)+o.extension)
	})
}

// send answers with an output, or with the error of opening it. Unless that is pending, describe adds headers.
func (s *Service) send(out *export.Output, err error, in *TransferInput, describe http.HandlerFunc) (*huma.StreamResponse, error) {
	// Whoever wants all of a large output gets it at once, without being told its length.
	streams := false
	if err == nil && in.wantsAll {
		streams, err = out.Large()
	}
	if err == nil && !streams {
		err = out.LayOut(in.giveUp())
	}
	if err != nil && out != nil {
		out.Close()
	}
	if pending, ok := errors.AsType[*export.Pending](err); ok {
		return stream(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Location", atVersion(*r.URL, pending.Version, pending.AsOf))
			writeJSON(w, http.StatusAccepted, pending)
		}), nil
	}
	return stream(func(w http.ResponseWriter, r *http.Request) {
		defer out.Close()
		describe(w, r)
		w.Header().Set("Content-Location", atVersion(*r.URL, out.Version, out.AsOf))
		if !streams {
			s.serve(w, r, out, out.Size, out.Tag)
			return
		}
		identify(w, out.Tag)
		w.Header().Set("Accept-Ranges", "bytes")
		s.deliver(w, r, func(w http.ResponseWriter) error { return out.Stream(w) })
	}), err
}

func atVersion(u url.URL, version int64, asOf string) string {
	query := u.Query()
	if asOf != "" {
		query.Set("as_of", asOf)
	}
	if version != 0 { // A collection has none.
		query.Set("version", strconv.FormatInt(version, 10))
	}
	return u.EscapedPath() + "?" + query.Encode()
}

func stream(handler http.HandlerFunc) *huma.StreamResponse {
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		r, w := humago.Unwrap(ctx)
		handler(w, r)
	}}
}

func writeJSON(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // it fails only if the client has gone
}

type reportInput struct {
	OutputInput
	Top int `query:"top" minimum:"1" maximum:"1000" doc:"Only so many rows of each table, busiest first."`
}

func (s *Service) report(ctx context.Context, caller httpapi.Caller, in *reportInput) (*huma.StreamResponse, error) {
	if in.Top == 0 {
		return s.downloadOutput(ctx, caller, reportOutput(), &in.OutputInput)
	}
	c, err := s.exportable(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	summary, err := s.cfg.Exports.Summary(ctx, c, in.Top, time.After(summaryWait))
	return stream(func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, http.StatusOK, summary) }), err
}

type activityInput struct {
	httpapi.CrawlPath
	Limit int `query:"limit" minimum:"1" maximum:"500" default:"20"`
}

func (s *Service) activity(ctx context.Context, caller httpapi.Caller, in *activityInput) (*httpapi.Reply[export.Activity], error) {
	c, err := s.exportable(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	return httpapi.ReplyWith(s.cfg.Exports.Activity(ctx, c, in.Limit, time.After(summaryWait)))
}

type downloadLinkInput struct {
	httpapi.CrawlPath
	Format    string         `query:"format" enum:"warc,wacz,cdxj,log,report,text" default:"warc"`
	Originals httpapi.Choice `query:"originals" doc:"As for the download itself."`
}

func (s *Service) createDownloadLink(ctx context.Context, caller httpapi.Caller, in *downloadLinkInput) (*httpapi.Reply[api.DownloadLink], error) {
	c, err := s.exportableAs(ctx, caller, in.ID, export.Format(in.Format), in.Originals)
	if err != nil {
		return nil, err
	}
	expiry := caller.LinkExpiry(httpapi.LinkLife)
	path := "/v1/crawls/" + c.ID + "/" + in.Format // ids need no escaping
	signature, err := s.cfg.Links.Sign(ctx, caller.Consistency, caller, c.Tenant, path, expiry)
	if err != nil {
		return nil, err
	}
	link := path + "?signature=" + signature
	if in.Format != "warc" || c.HasMore() { // Only a plain WARC changes nowhere but at its end.
		link += fmt.Sprintf("&version=%d", c.Version)
	}
	if in.Format == string(export.FormatReport) {
		link += "&as_of=" + c.Now()
	} else if c.Collection != nil && (c.Originals != nil || in.Format == string(export.FormatText)) {
		edition, err := s.cfg.Exports.EditionOfImport(ctx, c)
		if err != nil {
			return nil, err
		}
		link += "&as_of=" + edition
	}
	if c.HasMore() || in.Originals.Sent && !in.Originals.Value {
		link += fmt.Sprint("&originals=", c.HasMore())
	}
	return httpapi.ReplyWith(api.DownloadLink{URL: link, ExpiresAt: expiry}, nil)
}
