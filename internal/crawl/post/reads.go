package post

// HTTP promises nothing of a POST, and trying one is the harm. So it must say of itself that it reads, and nothing
// in it may say otherwise. GraphQL says so in its grammar. All others do in their names: see words.go.

import (
	"encoding/json"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// A Call is a request of a script.
type Call struct {
	URL    string // normalised
	Page   string // likewise, of the page that makes it
	Header http.Header
	Body   string
}

var (
	// graphQLQuery matches the beginning of one.
	graphQLQuery = regexp.MustCompile(`^(?:[\s,\x{FEFF}]|#[^\r\n]*[\r\n])*(?:\{[\s,]*[\w.#]|(?:query|fragment)\b[^{]*\{)`)
	// A mutation cannot do without its keyword, so no parser is needed, and none can read a text otherwise than the site's.
	mutation = regexp.MustCompile(`\bmutation\b[^{]*\{`)
)

// evidence is what the parts of a call say of it.
type evidence struct {
	reads, changes bool
	verb           bool // says that it reads
	filled         bool // it has a field as of a form that a reader has filled in, unless a verb makes that a filter
}

func (e *evidence) add(other evidence) {
	e.reads, e.changes = e.reads || other.reads, e.changes || other.changes
	e.verb, e.filled = e.verb || other.verb, e.filled || other.filled
}

// A Verdict is what a POST says of itself. A greater one is safer.
type Verdict uint8

// The verdicts.
const (
	MayChange   Verdict = iota
	SeemsToRead         // It only names content or a page of that, as a counter of views might too.
	Reads               // It has a query's text, or a verb that reads.
)

// Judge takes the call for a POST.
func (c Call) Judge() Verdict {
	var batch []json.RawMessage
	if json.Unmarshal([]byte(c.Body), &batch) == nil && len(batch) > maxBatch {
		return MayChange
	}
	least := c.judge()
	for _, one := range batch {
		c.Body = string(one)
		least = min(least, c.judge())
	}
	return least
}

// maxBatch bounds the calls in one body, each of which must read.
const maxBatch = 100

func (c Call) judge() Verdict {
	fields, ok := c.fields()
	if !ok || c.IsDisguised() {
		return MayChange
	}
	path, query, _ := strings.Cut(weburl.RequestURI(c.URL), "?")
	fields = append(fields, formFields(query)...)
	all, text := judgePath(path), judgeGraphQL(fields)
	// What a page posts to itself goes to any of its functions, whatever the page is called.
	if pagePath, _, _ := strings.Cut(weburl.RequestURI(c.Page), "?"); path == pagePath || c.Header.Get("Next-Action") != "" {
		all.reads, all.verb = false, false
	}
	has := func(s sense) bool {
		return slices.ContainsFunc(fields, func(f field) bool { return isNumber(f.value) && senseOf(short(f.name)).has(s) })
	}
	all.add(text)
	all.add(evidence{reads: has(startField) && has(sizeField)})
	for _, f := range fields {
		if !text.reads || !strings.EqualFold(f.name, "operationName") { // The text says more than its name.
			all.add(judgeField(f))
		}
	}
	switch {
	case !all.reads || all.changes || all.filled && !all.verb:
		return MayChange
	case all.verb || text.reads:
		return Reads
	}
	return SeemsToRead
}

// NamesAChange reports whether a GET's URL ends in a short command such as mark-read or counter.php, or has one in its query.
func (c Call) NamesAChange() bool {
	path, query, _ := strings.Cut(weburl.RequestURI(c.URL), "?")
	path = strings.TrimRight(path, "/0123456789")
	name, extension, _ := strings.Cut(path[strings.LastIndex(path, "/")+1:], ".")
	if !slices.Contains([]string{"", "php", "asp", "aspx", "ashx", "jsp", "cgi", "do"}, extension) {
		return false
	}
	return len(wordsOf(name)) <= 3 && judgeCommand(name).changes || slices.ContainsFunc(formFields(query), func(f field) bool {
		return senseOf(short(f.name)).has(commandField) && judgeCommand(f.value).changes
	})
}

// IsDisguised reports whether the call asks for a change whatever its method is: it names another method, or has a mutation in its URL.
func (c Call) IsDisguised() bool {
	_, query, _ := strings.Cut(c.URL, "?")
	fields := formFields(query)
	for _, name := range []string{"X-HTTP-Method-Override", "X-HTTP-Method", "X-Method-Override"} {
		fields = append(fields, field{name: "_method", value: c.Header.Get(name)})
	}
	return slices.ContainsFunc(fields, overridesMethod) || judgeGraphQL(fields).changes
}

func overridesMethod(f field) bool {
	return f.name == "_method" && f.value != "" && !strings.EqualFold(f.value, http.MethodGet)
}

// fields fails for a body that cannot be read. Scripts often name the wrong type, so it goes by the body first.
func (c Call) fields() (fields []field, ok bool) {
	contentType := c.Header.Get("Content-Type")
	if fields, ok = jsonFields(c.Body); ok || c.Body == "" {
		if strings.EqualFold(mediaType(contentType), typeForm) { // The site may read it in either way.
			fields = append(fields, formFields(c.Body)...)
		}
		return fields, true
	}
	switch kind := strings.ToLower(mediaType(contentType)); {
	case kind == typeMultipart:
		fields, ok = multipartFields(contentType, c.Body)
		return withJSON(fields), ok
	case kind == "application/graphql":
		return []field{{name: "query", value: c.Body}}, true
	case kind == typeForm:
		return withJSON(formFields(c.Body)), true
	}
	for line := range strings.Lines(strings.TrimSpace(c.Body)) { // as for several searches at once
		more, ok := jsonFields(line)
		if !ok {
			return nil, false
		}
		fields = append(fields, more...)
	}
	return fields, true
}

// withJSON adds to a form's fields those of the objects that it has as values.
func withJSON(fields []field) []field {
	for _, f := range fields {
		if strings.HasPrefix(f.value, "{") {
			inner, _ := jsonFields(f.value)
			for _, member := range inner {
				fields = append(fields, field{name: member.name, value: member.value, within: f.name})
			}
		}
	}
	return fields
}

// judgeGraphQL finds that a call reads if it has the text of a query. A persisted one may have only its name to show.
func judgeGraphQL(fields []field) (e evidence) {
	var isNamed, isPersisted bool
	for _, f := range fields {
		switch strings.ToLower(short(f.name)) {
		case "query", "document", "doc":
			e.add(evidence{reads: graphQLQuery.MatchString(f.value), changes: mutation.MatchString(f.value)})
		case "operationname":
			isNamed = true
		case "sha256hash", "doc_id":
			isPersisted = true
		}
	}
	e.changes = e.changes || isPersisted && !isNamed && !e.reads
	return e
}

// judgePath takes the last segment for the command. Those before it can only object, or name a search.
func judgePath(path string) (e evidence) {
	isLast, afterID := true, false
	path = strings.TrimSuffix(path, "/views/ajax") // Drupal's lists are no count of views.
	for _, segment := range slices.Backward(strings.Split(strings.Trim(path, "/"), "/")) {
		if segment = unescape(segment); isNumber(segment) {
			afterID = true
			continue
		}
		// A POST to /stories/12 edits that.
		said, s := judgeCommands(segment), senseOf(segment)
		said.reads = said.reads && (isLast && !(afterID && s.has(content)) || s.has(searches))
		said.verb = said.verb && said.reads
		e.add(said)
		isLast = false
	}
	// In WordPress's API a POST to a noun adds to it. That is how a common plugin counts views.
	e.reads = e.reads && (e.verb || !strings.Contains(path, "/wp-json/"))
	return e
}

func isNumber(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

// short bounds the work on a name, which each value of a long list has.
func short(name string) string { return name[:min(len(name), 64)] }

// judgeCommands takes one name, or a batch of them with commas between.
func judgeCommands(names string) evidence {
	all := evidence{reads: true, verb: true}
	for name := range strings.SplitSeq(names, ",") {
		one := judgeCommand(name)
		all = evidence{reads: all.reads && one.reads, verb: all.verb && one.verb, changes: all.changes || one.changes}
	}
	return all
}

// judgeCommand reads a name such as getVoteCount, mark_as_read or articles.list.
func judgeCommand(name string) (e evidence) {
	var senses sense
	onlyContent := true // so far. An unknown word beside that may be a verb, as in applaudStory.
	words, mayDoMore := wordsOf(name), false
	for i, word := range words {
		s := senseOfWord(word)
		if i > 0 && word == "load" && words[i-1] == "page" { // That is an event.
			s = acts
		}
		mayDoMore = mayDoMore || i > 0 && vocabulary[words[i-1]].has(joins) && !s.has(reads|searches|content|filler)
		e.changes = e.changes || s.has(changes) || s.has(acts) && !e.reads
		e.reads = e.reads || s.has(reads|searches) || s.has(readsIfFirst) && i == 0
		senses, onlyContent = senses|s, onlyContent && s.has(content|filler)
	}
	e.changes = e.changes || mayDoMore
	e.verb, e.reads = e.reads, e.reads || onlyContent && senses.has(content)
	return e
}

func judgeField(f field) (e evidence) {
	name, within := short(f.name), short(f.within)
	if outer, inner, ok := strings.Cut(name, "["); ok && inner != "]" { // as in comment[text]
		name, within = inner, outer
	}
	s, isSet := senseOf(name), !slices.Contains([]string{"", "false", "null", "0"}, f.value)
	e.reads = s.has(cursorField) || s.has(pageField) && isNumber(f.value) || s.has(searchField) && within == ""
	switch words := wordsOf(name); {
	case s.has(commandField):
		said := judgeCommands(f.value)
		// Whatever else it has, an operation does what its name says, and an unknown one may be anything.
		e.add(evidence{reads: said.reads && within == "", verb: said.verb && within == "", changes: said.changes || !said.reads && strings.EqualFold(name, "operationName")})
	case within == "":
		e.changes = overridesMethod(f) || s.has(sentField) || isSet && s.has(changes)
		e.filled = s.has(writtenField) || isSet && len(words) > 0 && vocabulary[words[0]].has(changes)
	default: // Further down, such names are those of what is searched.
		e.changes, e.filled = senseOf(within).has(sentField), senseOf(within).has(writtenField)
	}
	return e
}
