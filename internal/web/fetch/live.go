package fetch

// A live response has no end: a radio station, a camera, a stream of events. It would hold its host's
// connection for hours, so only a sample is kept. HTTP has no mark for it, so the less its header
// says, the longer it may run before it is taken for live.

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
)

const (
	certainSample  = 20 * time.Second // shorter than the time after which the gate cuts a request and has it begun again
	likelySample   = time.Minute
	possibleSample = 100 * time.Second

	// certainSampleBytes ends the sample of a stream that comes as fast as we can read.
	certainSampleBytes = 32 << 20
	// Some servers of streams name a length of at least tokenLength, for players that insist on one.
	tokenLength = 1 << 29
	// A body that has been silent for so long has stalled, and is no sign of life.
	stalledAfter = 30 * time.Second
)

// sampleTime returns for how long the response is read before it counts as live, or zero if it is a file.
func (x *Exchange) sampleTime(maxBytes int64) time.Duration {
	length, hasLength := x.contentLength()
	if x.Status/100 != 2 || hasLength && length < tokenLength {
		return 0
	}
	kind, _, _ := strings.Cut(strings.ToLower(x.Header("Content-Type")), ";")
	kind = trimBlanks(kind)
	switch {
	case x.saysItIsLive(kind):
		return certainSample
	case hasLength && length < maxBytes, x.Header("Content-Disposition") != "":
		return 0
	case isMedia(kind) && x.forbidsCaching():
		return likelySample
	case x.Header("ETag") != "", x.Header("Last-Modified") != "":
		return 0
	case isMedia(kind), mayBeEndless(kind):
		return possibleSample
	}
	return 0
}

func (x *Exchange) saysItIsLive(kind string) bool {
	if kind == "text/event-stream" || kind == "multipart/x-mixed-replace" {
		return true
	}
	for line := range strings.Lines(x.head) { // Shoutcast and Icecast describe their stations in such fields.
		if len(line) > 4 && (strings.EqualFold(line[:4], "icy-") || strings.EqualFold(line[:4], "ice-") || line[:4] == "ICY ") {
			return kind != "text/html"
		}
	}
	return false
}

func (x *Exchange) forbidsCaching() bool {
	rules := x.tokens("Pragma", x.tokens("Cache-Control", nil))
	return slices.Contains(rules, "no-cache") || slices.Contains(rules, "no-store")
}

func isMedia(kind string) bool {
	return strings.HasPrefix(kind, "audio/") || strings.HasPrefix(kind, "video/") || kind == "application/ogg"
}

// mayBeEndless is false for documents, pictures, tables and archives, which programs make slowly but which do end.
func mayBeEndless(kind string) bool {
	return slices.Contains([]string{"", "application/octet-stream", "text/plain", "text/html"}, kind) || strings.Contains(kind, "json")
}

// beginSample limits the reading of a body that may be live, and returns how many of its bytes to keep.
func (r *timedReader) beginSample(x *Exchange, maxBytes int64) int64 {
	if r.samples {
		r.sample = x.sampleTime(maxBytes)
		r.length, _ = x.contentLength()
	}
	if r.sample == certainSample {
		return min(maxBytes, certainSampleBytes)
	}
	if r.sample > 0 {
		r.unsure = x
	}
	return maxBytes
}

// sniff calls the sample off if a slow body begins as a document or an archive does, whatever its header says.
func (r *timedReader) sniff() {
	if r.unsure == nil || time.Since(r.began) < certainSample {
		return
	}
	start := make([]byte, 16)
	if _, err := io.ReadFull(r.unsure.Payload(), start); err != nil {
		return
	}
	kind := http.DetectContentType(start)
	if strings.HasPrefix(kind, "application/") && !isMedia(kind) && !mayBeEndless(kind) && len(r.unsure.codings()) == 0 {
		r.sample = 0
	}
	r.unsure = nil
}

// tookSample reports whether a body that has just been cut short was live. One that never said so must still have been coming.
func (r *timedReader) tookSample(x *Exchange) bool {
	if r.sample == certainSample {
		return x.Truncated != ""
	}
	stillComing := time.Since(r.heard) < stalledAfter && time.Since(r.began) >= likelySample
	return r.sample > 0 && x.Truncated == TruncatedTime && stillComing
}
