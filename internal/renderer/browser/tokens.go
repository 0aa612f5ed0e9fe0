package browser

// A page may ask one address for its session's token, and send that with its further calls. The archive has one answer for that
// address, which was given to another page's session. This file finds that answer, so that the crawl can use that session.

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// A token is sought among so many words of a call, in so many of the latest answers.
const maxTokenWords, maxTokenAnswers = 16, 32

// longWord matches a token, or a part of one that needs no escapes.
var longWord = regexp.MustCompile(`[\w-]{8,}`)

// tokenSource returns the name of the latest answer from the same host that has a word which a call sends, or "". It needs r.mu.
func (r *requests) tokenSource(call *resource) string {
	if !call.forScripts || call.Details.Get(crawl.Method) != "" { // A POST is not sent twice.
		return ""
	}
	details := call.Details
	sent := cookieLine.ReplaceAllString(details.Get(crawl.ScriptHeaders)+details.Get(crawl.HeldHeaders), "")
	_, query, _ := strings.Cut(call.URL, "?")
	words := slices.DeleteFunc(longWord.FindAllString(sent+" "+query, maxTokenWords), func(word string) bool {
		return !strings.ContainsAny(word, "0123456789")
	})
	room := maxTokenAnswers
	for i := len(r.order) - 1; i >= 0 && room > 0 && len(words) > 0; i-- {
		earlier := r.order[i]
		answer := earlier.answer.Load()
		if !earlier.forScripts || earlier.missed || answer == nil || answer.size() > crawl.MaxTokenAnswerBytes || weburl.Host(earlier.URL) != weburl.Host(call.URL) {
			continue
		} else if room--; slices.ContainsFunc(words, answer.has) {
			return earlier.name
		}
	}
	return ""
}

func (a *response) has(word string) bool {
	for _, values := range a.header {
		if slices.ContainsFunc(values, func(value string) bool { return strings.Contains(value, word) }) {
			return true
		}
	}
	return bytes.Contains(a.body, []byte(word))
}
