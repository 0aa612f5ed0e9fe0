package crawl

import (
	"iter"
	"strings"
)

// IsScripted reports whether only a script can make the request, as it has a body or headers of its own. Its Via is then
// that script's page. The crawl follows no redirect of it: the browser does, so each step is judged as the first was.
func (d Details) IsScripted() bool { return d.Get(Method) != "" || d.Get(ScriptHeaders) != "" }

// AsksForURL reports whether the request's answer is that of its URL, as it is not for a POST.
func (d Details) AsksForURL() bool { return d.Get(Method) == "" && d.Get(Apart) == "" }

// ByScript begins each value of Apart. The rest tells what the script asks for, as in script-json, since each kind may have its own answer.
const ByScript = "script"

// Headers yields the names and values in ScriptHeaders.
func (d Details) Headers() iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		for line := range strings.Lines(d.Get(ScriptHeaders)) {
			if name, value, _ := strings.Cut(line, ":"); !yield(name, strings.TrimSpace(value)) {
				return
			}
		}
	}
}

// Header returns the value of one of the ScriptHeaders, or "".
func (d Details) Header(name string) string {
	for other, value := range d.Headers() {
		if strings.EqualFold(name, other) {
			return value
		}
	}
	return ""
}

// WithValues replaces the value of each of a script's headers.
func (d Details) WithValues(replace func(name, value string) string) Details {
	var lines strings.Builder
	for name, value := range d.Headers() {
		lines.WriteString(name + ": " + replace(name, value) + "\n")
	}
	return d.With(ScriptHeaders, lines.String())
}

// One of these begins each TokensIDs. Held ids are sent only after the request has been refused without them.
const IDsHeld, IDsSent = "-", "+"

// MaxTokenAnswerBytes bounds the responses in which a token is sought.
const MaxTokenAnswerBytes = 16 << 10
