package api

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

	"github.com/harborlight/fairshare/internal/export"
)

// summaryWait is how long a poll waits for the archive to be read, before it
// gets the counts so far.
const summaryWait = 2 * time.Second

// An output is a file that is derived from a crawl's archive.
type output struct {
	format               export.Format
	mediaType, extension string
	summary              string
}

func (s *server) addOutputRoutes() {
	for _, o := range []output{
		{export.FormatWACZ, "application/wacz", ".wacz", "Download a WACZ 1.1.1 package, for replay"},
		{export.FormatCDXJ, "text/x-cdxj", ".cdxj", "Download a sorted CDXJ index of the WARC"},
		{export.FormatLog, "text/plain", ".log", "Download the crawl log, in Heritrix's twelve fields"},
	} {
		rt := o.route(s.outputReplies(o.mediaType, nil))
		add(s, rt, func(ctx context.Context, caller Caller, in *OutputInput) (*huma.StreamResponse, error) {
			return s.downloadOutput(ctx, caller, o, in)
		})
	}
	report := reportOutput().route(s.outputReplies("application/json", s.schema(reflect.TypeFor[export.Report]())))
	report.details += " To poll, use ?top=. It answers within seconds, with what has been counted so far of the latest version."
	add(s, report, s.report)
	add(s, route{id: "get-activity", method: http.MethodGet, path: "/v1/crawls/{id}/activity",
		summary: "Show the latest URLs, errors and busiest hosts. It is cheap to poll at any size"}, s.activity)
}

func reportOutput() output {
	return output{export.FormatReport, "application/json", ".report.json",
		"Get totals by seed, host, status, MIME type, and reason for skipping"}
}

func (o output) route(replies map[string]*huma.Response) route {
	return route{id: "download-" + string(o.format), method: http.MethodGet, path: "/v1/crawls/{id}/" + string(o.format),
		download: true, summary: o.summary, replies: replies,
		details: resuming + " A reader that makes many requests while the crawl runs needs ?version=, the number that begins the ETag."}
}

func (s *server) outputReplies(mediaType string, schema *huma.Schema) map[string]*huma.Response {
	replies := s.downloadReplies(mediaType, schema)
	replies["202"] = &huma.Response{
		Description: "Only with Prefer: it is not ready yet. Ask the same coordinator for the Location.",
		Content:     map[string]*huma.MediaType{"application/json": {Schema: s.schema(reflect.TypeFor[export.Pending]())}},
	}
	return replies
}

// OutputInput is exported because huma reads only such embedded fields.
type OutputInput struct {
	CrawlPath
	RangeInput
	Signature string `query:"signature" doc:"From a download link, in place of a token."`
	Version   int64  `query:"version" minimum:"1" doc:"The output as it was when the WARC had this length."`
	Prefer    string `header:"Prefer" doc:"With wait=SECONDS, an output that takes longer to prepare is answered with 202."`
}

// giveUp returns nil for a client that will wait however long it takes.
func (in *OutputInput) giveUp() <-chan time.Time {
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
func (s *server) openOutput(ctx context.Context, c export.Crawl, format export.Format, in *OutputInput) (*export.Output, error) {
	giveUp := in.giveUp()
	if in.Version != 0 {
		return s.exports.Open(ctx, c, format, in.Version, giveUp)
	}
	text, _, _ := strings.Cut(strings.Trim(in.IfRange, `"`), "-")
	if resumed, err := strconv.ParseInt(text, 10, 64); err == nil && hasOneRange(in.Range) {
		if out, err := s.exports.Open(ctx, c, format, resumed, giveUp); !errors.Is(err, export.ErrNoVersion) {
			return out, err
		}
	}
	return s.exports.Open(ctx, c, format, c.Version, giveUp)
}

func (s *server) downloadOutput(ctx context.Context, caller Caller, o output, in *OutputInput) (*huma.StreamResponse, error) {
	c, err := s.backend.Exportable(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	out, err := s.openOutput(ctx, c, o.format, in)
	if pending, ok := errors.AsType[*export.Pending](err); ok {
		return stream(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Location", atVersion(*r.URL, pending.Version))
			writeJSON(w, http.StatusAccepted, pending)
		}), nil
	}
	if err != nil {
		return nil, err
	}
	return stream(func(w http.ResponseWriter, r *http.Request) {
		defer out.Close()
		attach(w, o.mediaType, c.ID+o.extension)
		w.Header().Set("Content-Location", atVersion(*r.URL, out.Version))
		s.serve(w, r, out, out.Size, out.Tag)
	}), nil
}

func atVersion(u url.URL, version int64) string {
	query := u.Query()
	query.Set("version", strconv.FormatInt(version, 10))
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

func (s *server) report(ctx context.Context, caller Caller, in *reportInput) (*huma.StreamResponse, error) {
	if in.Top == 0 {
		return s.downloadOutput(ctx, caller, reportOutput(), &in.OutputInput)
	}
	c, err := s.backend.Exportable(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	summary, err := s.exports.Summary(ctx, c, in.Top, time.After(summaryWait))
	return stream(func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, http.StatusOK, summary) }), err
}

type activityInput struct {
	CrawlPath
	Limit int `query:"limit" minimum:"1" maximum:"500" default:"20"`
}

func (s *server) activity(ctx context.Context, caller Caller, in *activityInput) (*reply[export.Activity], error) {
	c, err := s.backend.Exportable(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	return replyWith(s.exports.Activity(ctx, c, in.Limit))
}

type downloadLinkInput struct {
	CrawlPath
	Format string `query:"format" enum:"warc,wacz,cdxj,log,report" default:"warc"`
}

func (s *server) createDownloadLink(ctx context.Context, caller Caller, in *downloadLinkInput) (*reply[DownloadLink], error) {
	c, err := s.backend.Exportable(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	expiry := time.Now().Add(linkLife).Truncate(time.Second).UTC()
	signature, err := s.signLink(ctx, c.Tenant, c.ID, expiry)
	if err != nil {
		return nil, err
	}
	link := fmt.Sprintf("/v1/crawls/%s/%s?signature=%s", url.PathEscape(c.ID), in.Format, signature)
	if in.Format != "warc" { // A replay tool reads a WACZ in hundreds of pieces, which must be of one version.
		link += fmt.Sprintf("&version=%d", c.Version)
	}
	return replyWith(DownloadLink{URL: link, ExpiresAt: expiry}, nil)
}
