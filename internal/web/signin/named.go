package signin

// The rest of this package guesses which of a session's values are secrets. Its user can overrule the guess by naming values
// as secret or as public. A name is that of a cookie, of an item of localStorage, or of a key in the JSON that either holds.

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A ruling is what the user has said of a value. A later one overrules an earlier one.
type ruling int

const (
	guessed ruling = iota
	namedPublic
	namedSecret
)

// rulings are by name.
type rulings map[string]ruling

func rulingsOf(session crawl.Session) rulings {
	all := rulings{}
	for _, name := range session.Public {
		all[name] = namedPublic
	}
	for _, name := range session.Secret {
		all[name] = namedSecret
	}
	return all
}

// eachText visits a value, or if that is JSON, each text and number within it. Each has the ruling on its own name, or on a name around it.
// Unless seen is nil, it gets all the names.
func (r rulings) eachText(name string, value any, outer ruling, seen map[string]bool, visit func(text string, is ruling)) {
	is := max(outer, r[name])
	if seen != nil {
		seen[name] = true
	}
	switch value := value.(type) {
	case map[string]any:
		for key, member := range value {
			r.eachText(key, member, is, seen, visit)
		}
	case []any:
		for _, member := range value {
			r.eachText(name, member, is, seen, visit)
		}
	case json.Number:
		visit(string(value), is)
	case string:
		if inner, ok := decodeExactly(value); ok {
			r.eachText(name, inner, is, seen, visit)
		} else {
			visit(value, is)
		}
	}
}

// wordsOf returns the parts of a text that a stand-in can replace.
func wordsOf(text string) []string {
	return slices.DeleteFunc(anyWord.FindAllString(text, -1), func(w string) bool { return w[0] == '%' || w[0] == '\\' })
}

// secretWords returns the words of those parts of a value that are named as secret.
func (r rulings) secretWords(name, value string) (words []string) {
	if len(r) > 0 {
		r.eachText(name, value, guessed, nil, func(text string, is ruling) {
			if is == namedSecret {
				words = append(words, wordsOf(text)...)
			}
		})
	}
	return words
}

// cannotHide reports whether a value has a secret part with other letters than those of ASCII. No stand-in replaces these, so pages do not get the value.
func (r rulings) cannotHide(name, value string) (cannot bool) {
	if len(r) > 0 {
		r.eachText(name, value, guessed, nil, func(text string, is ruling) {
			cannot = cannot || is == namedSecret && strings.ContainsFunc(unescaped(text), func(c rune) bool { return c > '~' })
		})
	}
	return cannot
}

// hasNamedPlainSecret reports whether an item's outline, which keeps flags and settings, would show a word that is named as secret.
func (s *Session) hasNamedPlainSecret(item crawl.StorageItem) bool {
	secrets := s.rulings.secretWords(item.Name, item.Value)
	if len(secrets) == 0 {
		return false
	}
	kept := map[string]bool{}
	for _, w := range wordsOf(blank(item.Name, item.Value).(string)) {
		kept[w] = true
	}
	return slices.ContainsFunc(secrets, func(w string) bool { return kept[w] })
}

// publicTexts returns all that might be taken for a secret in the values that are named as public.
func (r rulings) publicTexts(session crawl.Session) map[string]bool {
	public := map[string]bool{}
	if len(session.Public) == 0 {
		return public
	}
	for name, value := range session.Values() {
		r.eachText(name, value, guessed, nil, func(text string, is ruling) {
			if is == namedPublic {
				finder{}.findSecrets("secret", text, func(part string) { public[part] = true })
				for _, w := range wordsOf(text) {
					public[w] = true
				}
			}
		})
	}
	return public
}

// CheckNames returns an error for the user if a session names a value that it does not have. A slip would otherwise leave a secret in the clear.
func CheckNames(session *crawl.Session) error {
	if session == nil || len(session.Secret)+len(session.Public) == 0 {
		return nil
	}
	seen, all := map[string]bool{}, rulingsOf(*session)
	for name, value := range session.Values() {
		all.eachText(name, value, guessed, seen, func(string, ruling) {})
	}
	for _, name := range slices.Concat(session.Secret, session.Public) {
		if !seen[name] {
			return fmt.Errorf("%.100q is named as secret or public, but no cookie, item of localStorage or key within those has that name", name)
		}
	}
	if i := slices.IndexFunc(session.Public, func(name string) bool { return all[name] == namedSecret }); i >= 0 {
		return fmt.Errorf("%.100q is named both as secret and as public", session.Public[i])
	}
	return nil
}

// InClear returns the names of the cookies and items whose values the scripts of a crawl's seeds, added ones too, may read, whole or in part.
// It does not count the claims of a JSON Web Token. If the names are too many, the last entry says how many more there are.
func InClear(spec *crawl.Spec) []string {
	if !spec.HasSession() {
		return nil
	}
	var seeds, names []string
	for _, seed := range slices.Concat(spec.GivenSeeds(), spec.SessionAlsoAt) {
		if url, err := crawl.ParseSeed(seed); err == nil {
			seeds = append(seeds, url)
		}
	}
	s := New(spec, crawl.NewTrust(spec.Scope, seeds))
	shown := s.forPages(func(string) bool { return true })
	standIns := s.standIns().all()
	for name, value := range shown.Values() {
		isClear := false
		s.rulings.eachText(name, value, guessed, nil, func(text string, is ruling) {
			words := wordsOf(text)
			isLeft := func(w string) bool { return !standIns[w] && (len(words) == 1 || len(w) >= minWordBytes) }
			isClear = isClear || is != namedSecret && !hasWebToken(text) && (slices.ContainsFunc(words, isLeft) || len(words) == 0 && text != "")
		})
		if isClear {
			names = append(names, name)
		}
	}
	return crawl.MergeInClear(names, nil)
}

func hasWebToken(text string) bool { return strings.Contains(text, ".eyJ") }

// all returns the words of all stand-ins.
func (s *standIns) all() map[string]bool {
	all := map[string]bool{}
	for _, standIn := range s.words {
		all[standIn] = true
	}
	for _, w := range s.hide.words {
		for _, part := range wordsOf(s.hide.text[w.end:w.replacementEnd]) {
			all[part] = true
		}
	}
	return all
}
