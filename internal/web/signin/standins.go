package signin

import (
	"cmp"
	"crypto/sha3"
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/cookies"
)

type standIns struct {
	hide        *replacer         // for what findSecrets finds
	words       map[string]string // for what findWords finds
	credentials *replacer         // for what findCredentials finds
	spoiled     *replacer         // takes the stand-ins of those out
	reveal      map[destination]*replacer
	headers     *replacer         // reveals their secrets. All the seeds' sites share it, since they may be thousands
	stored      map[string]string // by origin: see Storage
	names       map[string]string // of the items that are named after a token, with its stand-in
}

type destination struct {
	site     string
	isSecure bool
}

func (s *Session) makeStandIns() *standIns {
	made := &standIns{words: map[string]string{}, reveal: map[destination]*replacer{}, stored: map[string]string{}, names: map[string]string{}}
	secrets, credentials, revealed := map[string]string{}, map[string]string{}, map[destination]map[string]string{}
	maker := s.newMaker()
	tokens := s.tokens(maker)
	public, anySeed := s.publicWords(tokens), destination{site: "*"}
	namedPublic := s.rulings.publicTexts(s.given)
	note := func(to []destination, name, value string, isCookie bool) {
		hide := func(hidden map[string]string, secret string) {
			for _, written := range spellings(secret) {
				hidden[written] = maker.standIn(written)
				for _, d := range to {
					if revealed[d] == nil {
						revealed[d] = map[string]string{}
					}
					revealed[d][hidden[written]] = written
				}
			}
		}
		into := func(hidden map[string]string) func(string) {
			return func(secret string) {
				if !namedPublic[secret] && (!public[secret] || namesSecret(name[max(0, len(name)-16):])) {
					hide(hidden, secret)
				}
			}
		}
		maker.findSecrets(name, value, into(secrets))
		findWords(name, value, isCookie, into(made.words))
		maker.findCredentials(name, value, into(credentials))
		for _, w := range s.rulings.secretWords(name, value) {
			if hide(made.words, w); len(w) >= minSecretBytes { // A shorter one would be found in many a URL by chance.
				hide(secrets, w)
				hide(credentials, w)
			}
		}
	}
	hasNamed := s.sitesWithNamedCredentials()
	for _, c := range s.given.Cookies {
		domain, wide := strings.CutPrefix(c.Domain, ".")
		isPlain := !c.Secure && (s.trust.IsHome("http://"+domain+"/") || wide && s.trust.IsNearHome("http://"+domain+"/"))
		if note(destinations(domain, isPlain), c.Name, c.Value, true); c.HTTPOnly && secrets[c.Value] != "" && !(hasNamed[crawl.RegisteredDomain(domain)] && namesPlace(c.Name)) {
			credentials["="+c.Value] = "=" + secrets[c.Value] // Elsewhere in a URL it may be the name of the page that was last read.
		}
	}
	maps.DeleteFunc(tokens, func(token, _ string) bool { return public[token] || namedPublic[token] })
	rename := newReplacer(tokens)
	for _, o := range s.given.Origins {
		if s.trust.IsHome(o.Origin + "/") {
			for _, item := range o.LocalStorage {
				if name := rename.Replace(item.Name); name != item.Name {
					made.names[item.Name] = name
				}
			}
			made.stored[o.Origin] = maker.outline(made.renamed(slices.DeleteFunc(slices.Clone(o.LocalStorage), s.hasNamedPlainSecret)))
		}
		for _, item := range o.LocalStorage {
			note(destinations(weburl.Host(o.Origin+"/"), strings.HasPrefix(o.Origin, "http:")), item.Name, item.Value, false)
		}
	}
	seeds := []destination{anySeed}
	for name, value := range s.headers {
		if name, _, _ = strings.Cut(name, "@"); strings.EqualFold(name, "Cookie") {
			for _, c := range cookies.ParsePairs(value) {
				maker.findCredentials(c.Name, c.Value, func(secret string) { note(seeds, "token", secret, true) })
			}
		} else {
			maker.findCredentials(name, value, func(secret string) { note(seeds, "token", secret, true) })
		}
	}
	made.hide, made.credentials = newReplacer(secrets), newReplacer(credentials)
	spoiled := map[string]string{}
	for secret, standIn := range credentials {
		spoiled[standIn] = secret
	}
	made.spoiled = newReplacer(spoiled)
	made.headers = newReplacer(revealed[anySeed])
	delete(revealed, anySeed)
	for d, secrets := range revealed {
		made.reveal[d] = newReplacer(secrets)
	}
	if len(made.headers.words) == 0 {
		return made
	}
	for host, isPlain := range s.trust.Hosts() {
		for _, d := range destinations(host, isPlain) {
			if revealed[d] == nil {
				made.reveal[d] = made.headers
			} else {
				made.reveal[d].also = made.headers
			}
		}
	}
	return made
}

// sitesWithNamedCredentials returns those at which some cookie plainly signs the user in.
func (s *Session) sitesWithNamedCredentials() map[string]bool {
	sites := map[string]bool{}
	for _, c := range s.given.Cookies {
		if c.HTTPOnly && namesCredential(c.Name) && !cookies.NamesFormToken(c.Name) {
			sites[crawl.RegisteredDomain(strings.TrimPrefix(c.Domain, "."))] = true
		}
	}
	return sites
}

// publicWords are those in the names of the session's hosts, and of the items that pages get.
// Any script there sees them, and may put them together anew.
func (s *Session) publicWords(tokens map[string]string) map[string]bool {
	public := map[string]bool{}
	add := func(name string) {
		for _, w := range anyWord.FindAllString(name, -1) {
			public[w] = true
		}
	}
	for _, o := range s.given.Origins {
		for _, item := range o.LocalStorage {
			if s.trust.IsHome(o.Origin + "/") {
				add(item.Name)
			}
		}
	}
	for token := range tokens {
		delete(public, token)
	}
	for host := range s.trust.Hosts() {
		add(host)
	}
	for _, c := range s.given.Cookies {
		add(c.Domain)
	}
	return public
}

// tokens returns the secrets that stay so although an item is named after them, with their stand-ins: the whole of a value,
// or a long part of a cookie's. Scripts that build such a name from the value find the item under the stand-in.
func (s *Session) tokens(maker *maker) map[string]string {
	tokens := map[string]string{}
	note := func(name, value string, isCookie bool) {
		walk(name, value, false, func(key, text string, isMember bool) {
			key = key[max(0, len(key)-64):]
			isNamed := namesSecret(key) || signsIn.MatchString(key) || strings.Contains(strings.ToLower(key), "remember")
			if namesUser(key) || !isCookie && !isNamed {
				return
			}
			maker.findSecrets(key, text, func(secret string) {
				// An application has the words of an item's own name from elsewhere, as it has its id.
				if (secret == text || isCookie && len(secret) >= 2*minSecretBytes) && !(isMember && strings.Contains(name[:min(len(name), 256)], secret)) {
					tokens[secret] = maker.standIn(secret)
				}
			})
		})
	}
	for _, c := range s.given.Cookies {
		note(c.Name, c.Value, true)
	}
	for _, o := range s.given.Origins {
		for _, item := range o.LocalStorage {
			note(item.Name, item.Value, false)
		}
	}
	return tokens
}

// renamed returns items with stand-ins for the tokens in their names.
func (s *standIns) renamed(items []crawl.StorageItem) []crawl.StorageItem {
	items = slices.Clone(items)
	for i, item := range items {
		items[i].Name = cmp.Or(s.names[item.Name], item.Name)
	}
	return items
}

func destinations(host string, isPlain bool) []destination {
	site := crawl.RegisteredDomain(host)
	return slices.Compact([]destination{{site, true}, {site, !isPlain}})
}

// The first short pieces of a secret get their stand-ins from all of its text, and the rest from its digest, so
// that the work is linear. Frontiers and archives hold the former, so those cannot change.
const piecesByText = 16

// digits returns n hexadecimal ones, which tell nothing of the text to whoever lacks the session.
func (s *Session) digits(text string, n int) []byte {
	return hex.AppendEncode(nil, sha3.SumSHAKE256(append(s.key[:], text...), (n+1)/2))[:n]
}

// A short secret gets a stand-in of minStandInBytes, so that no other text is taken for that.
const minStandInBytes = 12

// A maker works out each stand-in once. Several rules find the same secret, and its spellings share their pieces.
type maker struct {
	*Session
	finder
	known map[string]string
}

func (s *Session) newMaker() *maker { return &maker{s, finder{}, map[string]string{}} }

// standIn has the secret's length and dashes, and passes for a number, hexadecimal, base64 or a UUID.
func (s *maker) standIn(secret string) string {
	standIn, ok := s.known[secret]
	if !ok {
		standIn = s.derive(secret)
		s.known[secret] = standIn
	}
	return standIn
}

func (s *maker) derive(secret string) string {
	if isNumber(secret) || len(secret) < minSecretBytes {
		length := len(secret)
		if length < minSecretBytes {
			length = minStandInBytes
		}
		digits := sha3.SumSHAKE256(append(s.key[:], secret...), length)
		for i, b := range digits {
			digits[i] = '1' + b%9
		}
		return string(digits)
	}
	if whole := unescapeMarks.Replace(secret); strings.ContainsAny(whole, "+/") {
		short, digest, byDigest := 0, string(s.digits(" "+whole, 32)), map[string]string{}
		return piece.ReplaceAllStringFunc(secret, func(part string) string {
			if part[0] == '%' {
				return part
			} else if len(part) >= minSecretBytes { // A script may use it alone.
				return s.standIn(part)
			}
			if short++; short <= piecesByText {
				return string(s.digits(hex.EncodeToString([]byte(part+whole)), len(part)))
			} else if byDigest[part] == "" {
				byDigest[part] = string(s.digits(part+" "+digest, len(part)))
			}
			return byDigest[part]
		})
	}
	digits := s.digits(secret, len(secret))
	for i := range digits {
		if secret[i] == '-' && i >= minSecretBytes {
			digits[i] = '-'
		}
	}
	return string(digits)
}

func (s *standIns) revealAt(url string) func(string) string {
	if r := s.reveal[destination{crawl.RegisteredDomain(weburl.Host(url)), strings.HasPrefix(url, "https:")}]; r != nil {
		return r.Replace
	}
	return nil
}

// hideAll also replaces the words that do not look like secrets, where they stand alone.
func (s *standIns) hideAll(text string) string {
	return anyWord.ReplaceAllStringFunc(s.hide.Replace(text), func(w string) string { return cmp.Or(s.words[w], w) })
}

// ForPages returns what scripts can read of the session, with stand-ins for its secrets.
// A cookie's plain word is none if the texts of the page and its scripts have it.
func (s *Session) ForPages(texts ...[]byte) (shown crawl.Session) {
	if s == nil {
		return shown
	}
	written := s.writtenIn(texts)
	return s.forPages(func(word string) bool { return written[word] })
}

func (s *Session) forPages(isWritten func(word string) bool) (shown crawl.Session) {
	hide := s.standIns().hideAll
	for _, c := range s.given.Cookies {
		if !s.isForPages(c) || s.rulings.cannotHide(c.Name, c.Value) {
			continue
		}
		if !isWritten(c.Value) || !hasPlainValue(c) || s.rulings[c.Name] == namedSecret {
			c.Value = hide(c.Value)
		}
		shown.Cookies = append(shown.Cookies, c)
	}
	for _, o := range s.given.Origins {
		if !s.trust.IsHome(o.Origin + "/") {
			continue
		}
		isUnfit := func(item crawl.StorageItem) bool { return s.rulings.cannotHide(item.Name, item.Value) }
		o.LocalStorage = s.standIns().renamed(slices.DeleteFunc(slices.Clone(o.LocalStorage), isUnfit))
		for i, item := range o.LocalStorage {
			o.LocalStorage[i].Value = hide(item.Value)
		}
		shown.Origins = append(shown.Origins, o)
	}
	return shown
}

func (s *Session) standIns() *standIns {
	s.making.Lock()
	defer s.making.Unlock()
	made := s.made.Load()
	if made == nil {
		made = s.makeStandIns()
		s.made.Store(made)
	}
	return made
}

// Prepare makes the stand-ins, which their first use would otherwise do, and returns the memory that they take.
// For the largest sessions that takes some tenths of a second.
func (s *Session) Prepare() (bytes int64) { return int64(s.standIns().size()) }

// Forget frees the stand-ins. They come out the same when they are made again.
func (s *Session) Forget() { s.made.Store(nil) }

func (s *standIns) size() int {
	const entryBytes = 96
	bytes := s.hide.size() + s.credentials.size() + s.spoiled.size() + s.headers.size()
	for _, texts := range []map[string]string{s.words, s.stored, s.names} {
		for key, text := range texts {
			bytes += entryBytes + len(key) + len(text)
		}
	}
	for _, r := range s.reveal {
		if bytes += entryBytes; r != s.headers {
			bytes += r.size()
		}
	}
	return bytes
}
