// Package client calls the public API from Go.
//
// Any coordinator answers any request, so a call that gets no answer, or a 503,
// is made again at the next one. That is safe because every call is idempotent:
// a new crawl, or a change to one, carries an Idempotency-Key that is chosen once for all its tries.
// No call waits for silence to end before it tries the next, and one address may be a balancer's, with several behind it.
// Calls that are slow by nature bear silence for longer, and so begin at one that has just answered.
// A refusal (429) is an answer, and is left to the caller.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/sys/strict"
)

const (
	// attemptTimeout outlasts the time for which a coordinator waits for its
	// ledger, so only one that is frozen or cut off runs into it.
	attemptTimeout = 15 * time.Second

	// leastUploadRate, in bytes a second, gives a long list of seeds more time than attemptTimeout.
	leastUploadRate = 8 << 10

	defaultPatience = 30 * time.Second
	firstPause      = 50 * time.Millisecond
	longestPause    = 2 * time.Second
)

// ErrUnreachable means that no coordinator could serve a call within the
// client's patience. A change may have been made all the same.
var ErrUnreachable = errors.New("no coordinator could serve the call")

// newTransport does without HTTP/2, which would put all tries on one connection, and keep that although it has gone silent.
func newTransport() *http.Transport {
	t := http.DefaultTransport.(*http.Transport).Clone()
	t.Protocols, t.TLSClientConfig = new(http.Protocols), nil // The clone's offers h2.
	t.Protocols.SetHTTP1(true)
	return strict.Transport(t)
}

// Config says where a cluster is, and who calls it.
type Config struct {
	URLs     []string // of its coordinators
	Token    string
	Tenant   string        // for whom the operator acts; empty for nobody
	Patience time.Duration // for which a call is repeated; zero: 30 s
	HTTP     *http.Client  // nil: one like http.DefaultClient

	// Unconfirmed, if set, is told of each answer for which IsUnconfirmed holds, perhaps by several
	// goroutines. The change is then repeated for as long as such answers come.
	Unconfirmed func(error)
}

// Client is safe for concurrent use.
type Client struct {
	cfg       Config
	preferred atomic.Int64 // the index of the coordinator that answered last
}

// New checks cfg, but calls nobody.
func New(cfg Config) (*Client, error) {
	if len(cfg.URLs) == 0 {
		return nil, errors.New("no coordinator's URL was given")
	}
	bases := make([]string, len(cfg.URLs))
	for i, raw := range cfg.URLs {
		bases[i] = strings.TrimRight(strings.TrimSpace(raw), "/")
		if u, err := url.Parse(bases[i]); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("%q is not a coordinator's URL, like http://127.0.0.1:7700", raw)
		}
	}
	cfg.URLs = bases
	if cfg.Patience == 0 {
		cfg.Patience = defaultPatience
	}
	cfg.HTTP = new(*cmp.Or(cfg.HTTP, &http.Client{Transport: newTransport()}))
	cfg.HTTP.CheckRedirect = checkRedirect
	return &Client{cfg: cfg}, nil
}

// checkRedirect refuses to repeat a change as a GET, as net/http would after a 301, 302 or 303.
// The answer to that would pass for the change's.
func checkRedirect(next *http.Request, earlier []*http.Request) error {
	const most = 10
	if next.Method != earlier[0].Method || len(earlier) >= most {
		return finalError{fmt.Errorf("%s redirects the call to %s://%s, so nothing was done; use that address in its place",
			earlier[0].URL.Host, next.URL.Scheme, next.URL.Host)}
	}
	return nil
}

// finalError is a failure on this side, which no other coordinator would cure.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

type request struct {
	method, path string
	header       http.Header
	body         any           // sent as JSON, unless it is a seedText or a *fileBody
	extraTime    time.Duration // that an attempt may take
	moving       func()        // if set, is called whenever some of the body leaves
}

// sendingTime is how long the body may take on a slow line.
func (r request) sendingTime() time.Duration {
	text, isText := r.body.(seedText)
	if !isText {
		text, _ = json.Marshal(r.body) // send reports a failure
	}
	return time.Duration(len(text)) * time.Second / leastUploadRate
}

// send makes one attempt. Unless it fails, the caller closes the body.
func (c *Client) send(ctx context.Context, base string, r request) (*http.Response, error) {
	if name, _, _ := strings.Cut(r.path, "?"); path.Clean(name) != name { // it would be redirected to another call
		return nil, &Problem{Status: http.StatusNotFound, Detail: "nothing has a name that is empty, or only dots"}
	}
	text, isText := r.body.(seedText)
	body, contentType := bytes.NewBuffer(text), "text/plain"
	file, isFile := r.body.(*fileBody)
	if r.body != nil && !isText && !isFile {
		contentType = "application/json"
		encoder := json.NewEncoder(body)
		encoder.SetEscapeHTML(false) // seeds are full of ampersands, and bodies are bounded
		if err := encoder.Encode(r.body); err != nil {
			return nil, finalError{err}
		}
	}
	req, err := http.NewRequestWithContext(ctx, r.method, base+r.path, body)
	if err != nil {
		return nil, finalError{err}
	}
	if isFile {
		req.Body, req.GetBody, req.ContentLength, contentType = io.NopCloser(file), nil, file.Size(), "application/octet-stream"
	}
	if r.moving != nil && req.ContentLength > 0 {
		req.Body = io.NopCloser(io.TeeReader(req.Body, notifier(r.moving)))
	}
	maps.Copy(req.Header, r.header)
	req.Header.Set("Authorization", "Bearer "+c.cfg.Token)
	if c.cfg.Tenant != "" {
		req.Header.Set(api.TenantHeader, url.PathEscape(c.cfg.Tenant))
	}
	if r.body != nil {
		req.Header.Set("Content-Type", contentType)
	}
	resp, err := c.cfg.HTTP.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode >= http.StatusMultipleChoices {
		defer resp.Body.Close()
		return nil, readProblem(resp)
	}
	return resp, nil
}

// A notifier is called for each write.
type notifier func()

func (n notifier) Write(p []byte) (int, error) {
	n()
	return len(p), nil
}

// callFrom makes one attempt after another. With an error for which HasResult holds, it returns that result.
func callFrom[T any](ctx context.Context, c *Client, first int, r request) (T, error) {
	var out T
	err := c.persistFrom(ctx, first, func(base string) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout+r.extraTime+r.sendingTime())
		defer cancel()
		resp, err := c.send(ctx, base, r)
		if err != nil {
			return false, err
		}
		defer resp.Body.Close()
		data, err := io.ReadAll(resp.Body)
		if err != nil || resp.StatusCode == http.StatusNoContent {
			return false, err
		}
		if resp.Header.Get("Content-Type") == "text/x-ndjson" {
			data = fmt.Appendf(nil, "[%s]", bytes.ReplaceAll(bytes.TrimSpace(data), []byte("\n"), []byte(",")))
		}
		if err := json.Unmarshal(data, &out); err != nil {
			return false, finalError{fmt.Errorf("%s does not answer like a coordinator: %w", base, err)}
		}
		if answer := new(api.Partial); r.method != http.MethodGet && json.Unmarshal(data, answer) == nil && answer.Partial {
			c.fillIn(ctx, base, answer.Location, &out)
		}
		return false, nil
	})
	if p, _ := errors.AsType[*Problem](err); HasResult(err) {
		err = cmp.Or(json.Unmarshal(p.Result, &out), err)
	}
	return out, err
}

// fillIn lays the thing at a path, as it is in force, over a partial answer. The change is confirmed, so that answer stands if this fails.
func (c *Client) fillIn(ctx context.Context, base, path string, out any) {
	resp, err := c.send(ctx, base, request{method: http.MethodGet, path: path})
	if p, _ := errors.AsType[*Problem](err); HasResult(err) {
		_ = json.Unmarshal(p.Result, out)
	} else if err == nil {
		defer resp.Body.Close()
		_ = json.NewDecoder(resp.Body).Decode(out)
	}
}

func get[T any](ctx context.Context, c *Client, path string) (T, error) {
	return hedge[T](ctx, c, request{method: http.MethodGet, path: path})
}

func (c *Client) remove(ctx context.Context, path string) error {
	_, err := call[struct{}](ctx, c, request{method: http.MethodDelete, path: path, header: newKey()})
	return err
}

func newKey() http.Header { return http.Header{"Idempotency-Key": {rand.Text()}} }
