package post

// HTTP promises nothing of a POST, and trying one is the harm. So it must say of itself that it reads, and nothing
// in it may say otherwise. GraphQL says so in its grammar. All others do in their names: see words.go.

import (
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
	// graphQLDocument matches the beginning of one, and has the keyword of its first operation.
	graphQLDocument = regexp.MustCompile(`^(?:[\s,\x{FEFF}]|#[^\r\n]*[\r\n])*(?:\{[\s,]*[\w.#]|(query|fragment|mutation|subscription)\b[^{]*\{)`)
	// A mutation cannot do without its keyword, so no parser is needed, and none can read a text otherwise than the site's.
	mutation = regexp.MustCompile(`\bmutation\b`)
)

// evidence is what the parts of a call say of it.
type evidence struct{ reads, changes bool }

func (e *evidence) add(other evidence) {
	e.reads, e.changes = e.reads || other.reads, e.changes || other.changes
}

// Reads reports whether the call, as a POST, plainly only reads.
func (c Call) Reads() bool {
	fields, ok := c.fields()
	if !ok || c.IsDisguised() {
		return false
	}
	path, query, _ := strings.Cut(weburl.RequestURI(c.URL), "?")
	fields = append(fields, formFields(query)...)
	all, text := judgePath(path), judgeGraphQL(fields)
	// What a page posts to itself goes to any of its functions, whatever the page is called.
	if pagePath, _, _ := strings.Cut(weburl.RequestURI(c.Page), "?"); path == pagePath || c.Header.Get("Next-Action") != "" {
		all.reads = all.reads && slices.ContainsFunc(fields, func(f field) bool { return senseOf(f.name).has(searchField) })
	}
	all.add(text)
	for _, f := range fields {
		if !text.reads || !strings.EqualFold(f.name, "operationName") { // The text says more than its name.
			all.add(judgeField(f))
		}
	}
	return all.reads && !all.changes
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
			fields = append(fields, inner...)
		}
	}
	return fields
}

// judgeGraphQL finds that a call reads if it has the text of each of its operations, and all are queries.
func judgeGraphQL(fields []field) (e evidence) {
	var texts, names, hashes int
	for _, f := range fields {
		switch strings.ToLower(f.name) {
		case "query", "document", "doc":
			if start := graphQLDocument.FindStringSubmatch(f.value); start != nil {
				texts++
				e.changes = e.changes || start[1] == "subscription" || mutation.MatchString(f.value)
			}
		case "operationname":
			names++
		case "sha256hash":
			hashes++
		}
	}
	e.reads = texts > 0 && texts >= max(names, hashes)
	e.changes = e.changes || texts+names > 0 && hashes > max(texts, names) // One of a batch says nothing of itself.
	return e
}

// judgePath takes the last segment that is no number for the command. Those before it can only object, or name a search.
func judgePath(path string) (e evidence) {
	isLast := true
	for _, segment := range slices.Backward(strings.Split(path, "/")) {
		if segment = unescape(segment); strings.Trim(segment, "v0123456789") == "" {
			continue
		}
		said := judgeCommands(segment)
		said.reads = said.reads && (isLast || senseOf(segment).has(searches))
		e.add(said)
		isLast = false
	}
	return e
}

// judgeCommands takes one name, or a batch of them with commas between.
func judgeCommands(names string) evidence {
	all := evidence{reads: true}
	for name := range strings.SplitSeq(names, ",") {
		one := judgeCommand(name)
		all = evidence{all.reads && one.reads, all.changes || one.changes}
	}
	return all
}

// judgeCommand reads a name such as getVoteCount, mark_as_read or stories.
func judgeCommand(name string) (e evidence) {
	var verb bool // that reads has come, so what follows is its object
	for i, word := range wordsOf(name) {
		s := vocabulary[word]
		e.changes = e.changes || s.has(changes) || s.has(acts) && !verb
		verb = verb || s.has(reads|searches) || s.has(readsIfFirst) && i == 0
		if !s.has(filler) { // In storyViews or articleBookmarks, the content is not what is asked for.
			e.reads = verb || s.has(content)
		}
	}
	e.reads = e.reads || verb
	return e
}

func judgeField(f field) (e evidence) {
	name := strings.TrimSuffix(f.name[strings.LastIndexByte(f.name, '[')+1:], "]") // of comment[text]
	s := senseOf(name)
	isNumber := f.value != "" && strings.Trim(f.value, "0123456789") == ""
	e.reads = s.has(cursorField) || s.has(pageField) && isNumber
	switch words := wordsOf(name); {
	case s.has(commandField):
		said := judgeCommands(f.value)
		// Whatever else it has, a call does what its command says, and an unknown one may be anything.
		said.changes = said.changes || !said.reads && strings.EqualFold(name, "operationName")
		said.reads = said.reads && !f.nested
		e.add(said)
	case !f.nested: // Further down, such names are those of what is searched.
		e.changes = s.has(writtenField) || overridesMethod(f) || len(words) > 0 && vocabulary[words[0]].has(changes) && f.value != "false"
	}
	return e
}
