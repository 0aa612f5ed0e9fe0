package film

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// liveSeconds of a stream that goes on are its sample: the latest that it has.
const liveSeconds = 60

var identifier = regexp.MustCompile(`\$(|RepresentationID|(Number|SubNumber|Time|Bandwidth)(%0?\d?\d?[diuxXo])?)\$`)

// A track is what a representation has from the levels above it.
type track struct {
	addressing
	queries
	base string

	// The files that are wanted lie between these seconds of the period. The second is infinite if nothing says when that ends.
	from, until float64
}

func (l *lister) listDASH(body []byte) {
	m, err := l.parse(body)
	switch m.XMLName.Local {
	case "MPD":
	case "Period": // A manifest has named it as a remote one.
		m = mpd{Periods: []level{m.level}}
	default:
		return
	}
	l.summary.CutShort, l.summary.Live = err != nil, m.Type == "dynamic"
	for _, clock := range m.Clocks {
		if urls := strings.Fields(clock.URLs); len(urls) > 0 && l.summary.Live && strings.Contains(clock.Scheme, ":http-") {
			l.report(urls[0])
		}
	}
	whole := l.enter(track{base: l.URL}, &m.level)
	for i := range m.Common {
		l.reportOf(&whole, m.Common[i].Init)
	}
	from, until := l.window(&m)
	var start, end float64
	for i, period := range m.Periods {
		if start = end; period.Start != "" {
			start = seconds(period.Start)
		}
		end = m.endOf(i, start)
		if whole.from, whole.until = max(from-start, 0), min(until, end)-start; whole.until > whole.from {
			l.listLevel(whole, &period, false)
		} else if !l.summary.Live { // Its times make no sense, but it may need none.
			whole.from, whole.until = 0, math.Inf(1)
			l.listLevel(whole, &period, false)
		}
	}
}

// endOf returns the second at which a period ends.
func (m *mpd) endOf(period int, start float64) float64 {
	if duration := seconds(m.Periods[period].Duration); duration > 0 {
		return start + duration
	}
	if period+1 < len(m.Periods) && m.Periods[period+1].Start != "" {
		return seconds(m.Periods[period+1].Start)
	}
	return cmp.Or(seconds(m.Length), math.Inf(1))
}

// window returns the seconds of the whole stream between which files are wanted.
func (l *lister) window(m *mpd) (from, until float64) {
	began, now := date(m.Available), cmp.Or(l.Fetched, date(m.Published))
	if !l.summary.Live || began.IsZero() || now.IsZero() {
		return 0, math.Inf(1)
	}
	until = now.Sub(began).Seconds()
	if length := seconds(m.Length); length > 0 && length < until { // It is over.
		return 0, length
	}
	return until - min(cmp.Or(seconds(m.Buffer), liveSeconds), liveSeconds), until
}

// enter returns the track with what one more level says.
func (l *lister) enter(t track, at *level) track {
	if len(at.Bases) > 0 { // Any others are mirrors.
		base, _ := weburl.Resolve(t.base, at.Bases[0][:min(len(at.Bases[0]), maxRefBytes)]) // Without one, only absolute URLs are left.
		t.base = base[:min(len(base), maxRefBytes)]
	}
	l.summary.Protected = l.summary.Protected || at.Protection != nil
	t.addressing = at.Template.over(at.List.over(at.Whole.over(t.addressing)))
	l.resolver.SetBase(t.base)
	for _, p := range slices.Concat(at.Essential, at.Supplemental) {
		t.queries = l.addQuery(t.queries, cmp.Or(p.Query, p.Extended))
		l.report(p.Font)
	}
	l.reportOf(&t, at.Principal)
	return t
}

// reportOf is report for a track's files. The resolver must have its base.
func (l *lister) reportOf(t *track, refs ...string) bool {
	for _, ref := range refs {
		if ref != "" && !l.report(l.withQuery(t, ref)) {
			return false
		}
	}
	return true
}

func (l *lister) listLevel(t track, at *level, isRepresentation bool) {
	l.resolver.SetBase(l.URL)
	if !l.report(at.Remote) {
		return
	}
	t = l.enter(t, at)
	for i := range at.Sets {
		l.summary.CutShort = l.summary.CutShort || at.Sets[i].Remote != "" // Only a period can be understood by itself.
		l.listLevel(t, &at.Sets[i], false)
	}
	for i := range at.Representations {
		l.listLevel(t, &at.Representations[i], true)
	}
	if isRepresentation {
		l.listTrack(&t, at)
	}
}

func (l *lister) listTrack(t *track, r *level) {
	l.summary.CutShort = l.summary.CutShort || t.Remote != ""
	l.resolver.SetBase(t.base)
	report := func(refs ...string) bool { return l.reportOf(t, refs...) }
	report(l.expand(r, t.Init, segment{}), l.expand(r, t.Switching, segment{}), t.InitFile.URL, t.IndexFile.URL, t.SwitchFile.URL)
	// Replay tools cut ranges of bytes out of a whole file.
	inRanges := t.Media == "" && len(t.Segments) == 0 || t.InitFile.URL == "" && t.InitFile.Range != ""
	for _, s := range t.Segments {
		if inRanges = inRanges || s.Media == ""; !report(s.Media, s.Index) || !l.step(0) {
			return
		}
	}
	if inRanges && t.base != l.URL && !strings.HasSuffix(t.base, "/") {
		report(t.base)
	}
	if t.Media == "" {
		return
	}
	for s := range l.segments(t) {
		if t.Last != nil && s.number > *t.Last || !report(l.expand(r, t.Media, s), l.expand(r, t.Index, s)) {
			return
		}
	}
}

// A segment is one file of a template.
type segment struct{ number, time, part number }

func (l *lister) expand(r *level, template string, s segment) string {
	return l.substitute(identifier, template, func(match string) string {
		name, format, _ := strings.Cut(strings.Trim(match, "$"), "%")
		format = "%" + cmp.Or(strings.Replace(strings.Replace(format, "i", "d", 1), "u", "d", 1), "d")
		switch name {
		case "RepresentationID":
			return r.ID
		case "Number":
			return fmt.Sprintf(format, s.number)
		case "SubNumber":
			return fmt.Sprintf(format, s.part)
		case "Time":
			return fmt.Sprintf(format, s.time)
		case "Bandwidth":
			return fmt.Sprintf(format, r.Bandwidth)
		}
		return "$"
	})
}

// segments yields those of a template that are wanted.
func (l *lister) segments(t *track) iter.Seq[segment] {
	return func(yield func(segment) bool) {
		scale := float64(max(t.Timescale, 1))
		from := float64(t.Offset) + t.from*scale
		if l.summary.Live && t.Timeline != nil { // That says itself how far the stream has come, whatever our clock does.
			for s := range l.stretches(t) {
				from = float64(s.time+s.count*s.duration) - liveSeconds*scale
			}
		}
		for s := range l.stretches(t) {
			var i number
			if l.summary.Live {
				i = number(max(0, min((from-float64(s.time))/float64(s.duration), float64(s.count))))
			}
			for ; i < s.count; i++ {
				for part := range s.parts {
					if !l.step(0) || !yield(segment{s.number + i, s.time + i*s.duration, 1 + part}) {
						return
					}
				}
			}
		}
	}
}

// A stretch is a run whose place and length are known.
type stretch struct {
	segment
	duration, count, parts number
}

func (l *lister) stretches(t *track) iter.Seq[stretch] {
	return func(yield func(stretch) bool) {
		runs, next := t.Timeline, segment{number: *cmp.Or(t.First, new(number(1)))}
		round := math.Ceil
		switch {
		case runs != nil:
		case t.Duration <= 0: // The period has one segment.
			runs = []run{{Time: &t.Offset}}
		default:
			if runs = []run{{Time: &t.Offset, Duration: t.Duration, Repeats: -1}}; l.summary.Live {
				round = math.Floor // The latest is still being made.
			}
		}
		for i, r := range runs {
			s := stretch{segment{number: *cmp.Or(r.Number, &next.number), time: *cmp.Or(r.Time, &next.time)}, max(r.Duration, 1), r.Repeats + 1, max(r.Parts, 1)}
			if r.Repeats < 0 {
				left := float64(t.Offset-s.time) + math.Round(t.until*float64(max(t.Timescale, 1))*1000)/1000
				if i+1 < len(runs) && runs[i+1].Time != nil {
					left = float64(*runs[i+1].Time - s.time)
				}
				if s.count = number(round(left / float64(s.duration))); math.IsInf(left, 0) {
					s.count, l.summary.CutShort = 1, true
				}
			}
			if next = (segment{number: s.number + s.count, time: s.time + s.count*s.duration}); !l.step(0) || !yield(s) {
				return
			}
		}
	}
}
