package partition

// In a divided crawl a redirect's target may belong to another partition. Only the partition that has a URL asks for it, so the
// redirect is held as any other, and a letter goes into the mail. The receiver makes a stand-in of it: a held redirect without records,
// with which it does all that redirects.go does. Where it would save a redirect, or drop it as a check, it answers the letter.
//
// Letters are never needed to keep a link, since a redirect that is saved mails its target as any page does. So neither side stores them.
// A new holder of the redirect asks for its URL again, and writes the same letter. A new holder of the target has the letters repeated.

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/wire"
)

// letters are those that have no answer yet.
type letters struct {
	sent       map[uint64]*sentLetter // by the keys under which redirects await them
	unsent     bool                   // some of those are for the next commit
	lastAnswer time.Time              // or when the first was written

	standIns     []*heldRedirect
	standInBytes int
	owedAnswers  bool // an earlier holder had stand-ins
}

type sentLetter struct {
	*wire.Letter
	bucket  int32
	since   time.Time
	mailed  bool
	refused bool // its receiver had no room
}

// awaitElsewhere has a redirect wait for a target of another partition. The letter goes with the next commit, if the redirect still waits then.
func (p *chains) awaitElsewhere(now time.Time, r *heldRedirect, from crawl.Entry, link crawl.Link) {
	all, chain := &p.redirects, chainOf(crawl.Entry{Details: link.Details})
	all.forget(r.awaits) // A split may have left it here.
	r.awaits = digest(fmt.Sprint(chain.Earlier, chain.Returns, r.awaits))
	if len(all.sent) == 0 {
		all.sent, all.lastAnswer = map[uint64]*sentLetter{}, now
	}
	letter := &wire.Letter{Wait: r.awaits, From: TaskOf(from), Link: r.result.Links, Unlikely: r.unlikely}
	letter.Crowded = all.room(p.cfg.Memory.OverBudget()) < all.waits()
	all.sent[r.awaits], all.unsent = &sentLetter{Letter: letter, bucket: p.post.BucketOf(string(link.URL)), since: now}, true
	p.changes.results++
}

// sendLetters is a step of each commit.
func (p *chains) sendLetters() {
	all := &p.redirects
	if !all.unsent {
		return
	}
	for _, key := range slices.Sorted(maps.Keys(all.sent)) {
		if l := all.sent[key]; !l.mailed {
			l.mailed, p.news = true, append(p.news, parcelOf(l.bucket, l.Letter))
		}
	}
	all.unsent = false
}

func (p *chains) repeatLetters(chosen func(*sentLetter) bool) {
	for _, l := range p.redirects.sent {
		if chosen(l) {
			l.mailed, l.refused, p.redirects.unsent = false, false, true
			p.changes.results++
		}
	}
}

func parcelOf(bucket int32, letter *wire.Letter) *wire.Parcel {
	encoded, _ := proto.Marshal(letter) // URLs and cookies are UTF-8.
	return &wire.Parcel{Bucket: bucket, IsLetter: true, Data: encoded}
}

func (p *chains) mailLetter(bucket int32, letter *wire.Letter) {
	p.news = append(p.news, parcelOf(bucket, letter))
	p.changes.results++
}

func (p *chains) answer(standIn *heldRedirect, letter *wire.Letter) {
	letter.Wait = standIn.letter.Wait
	p.mailLetter(p.post.BucketOf(standIn.item.URL), letter)
}

// hasLettersOut reports whether some letter is yet to be mailed.
func (p *chains) hasLettersOut() bool { return p.redirects.unsent || len(p.news) > 0 }

// takeLetter takes one from the mail. An answer for which nothing waits is meant for an earlier holder.
func (p *chains) takeLetter(now time.Time, encoded []byte) error {
	all, letter := &p.redirects, &wire.Letter{}
	if err := proto.Unmarshal(encoded, letter); err != nil {
		return err
	}
	switch sent := all.sent[letter.Wait]; {
	case letter.Kind == wire.Letter_FOLLOW && letter.From != nil:
		p.standIn(now, letter)
	case letter.Kind == wire.Letter_FORGOTTEN:
		p.repeatLetters(func(*sentLetter) bool { return true })
	case letter.Kind == wire.Letter_CAME_BACK && sent == nil:
		all.noteInheritedChecks(after(letter.Chain.GetEarlier(), digest(letter.Page)))
	case sent == nil:
	case letter.Kind == wire.Letter_FULL:
		sent.refused = true
	case letter.Kind == wire.Letter_ENDED:
		for _, r := range all.waiting() {
			if r.awaits == letter.Wait {
				r.seenBefore, r.broken = letter.SeenBefore, r.broken || letter.Broken
			}
		}
		all.forget(letter.Wait)
		all.lastAnswer = now
	case letter.Kind == wire.Letter_CAME_BACK && letter.Chain != nil:
		p.unwind(now, letter.Page, letter.Chain, letter.Wait)
		all.lastAnswer = now
	default:
		return errors.New("a letter is malformed")
	}
	return nil
}

// noteInheritedChecks takes the checks of a chain that an earlier holder had followed. Their page may not come to them again.
// So those that are still awaited are listed as checks now, and are dropped once they are parked.
func (s *redirects) noteInheritedChecks(checks []uint64) {
	for _, key := range checks {
		if to := s.awaited[key]; s.isOrphan(key) {
			s.addCheck(key)
			s.await(key, to)
		}
	}
}

// dropParkedChecks is the second step of that.
func (p *chains) dropParkedChecks(now time.Time) {
	var checks []*heldRedirect
	p.redirects.parked = slices.DeleteFunc(p.redirects.parked, func(item frontier.Item) bool {
		isCheck := p.redirects.listed[digest(item.URL)]
		if isCheck {
			checks = append(checks, &heldRedirect{item: item})
		}
		return isCheck
	})
	p.dropChecks(now, checks)
}

// standIn follows another partition's redirect. A chain that has no room to begin waits with its sender. Any other is let go, as in hold.
func (p *chains) standIn(now time.Time, letter *wire.Letter) {
	all := &p.redirects
	if slices.ContainsFunc(all.standIns, func(r *heldRedirect) bool { return r.letter.Wait == letter.Wait }) {
		return
	}
	r := &heldRedirect{item: frontier.Item{Entry: EntryOf(letter.From)}, letter: letter, key: digest(letter.From.Url), unlikely: letter.Unlikely, bytes: proto.Size(letter)}
	for link := range crawl.Links(letter.Link).Each() {
		r.result = &wire.Result{Redirect: &wire.Redirect{Target: string(link.URL)}, Charset: r.item.Details.Get(crawl.Charset)}
		r.awaits = digest(r.result.Redirect.Target)
		needsRoom := !all.reclaim(now, r.awaits) && !r.unlikely && len(chainOf(crawl.Entry{Details: link.Details}).Earlier) == 1
		if needsRoom && all.refusesLetters(p.cfg.Memory.OverBudget()) {
			p.answer(r, &wire.Letter{Kind: wire.Letter_FULL})
			return
		}
		p.goTo(now, r, link)
	}
	r.seenBefore = !all.isAwaited(r.awaits)
	if r.seenBefore || roomBeside(len(all.standIns)/2, all.standInBytes/2, false) <= 0 {
		all.giveUp(r.awaits)
		p.answer(r, &wire.Letter{Kind: wire.Letter_ENDED, SeenBefore: r.seenBefore, Broken: r.broken})
		return
	}
	if to, ok := all.awaited[r.awaits]; ok && letter.Crowded {
		to.crowded = true
		all.awaited[r.awaits] = to
	}
	all.standIns, all.standInBytes = append(all.standIns, r), all.standInBytes+r.bytes
	all.changed, all.due = true, all.due || len(all.parked) > 0
}

// refusesLetters reports whether no further chain of another partition may begin here. The partition's own letters do not count,
// or two partitions could refuse each other for ever.
func (s *redirects) refusesLetters(shortOfMemory bool) bool {
	return roomBeside(max(len(s.awaited), len(s.standIns)), s.standInBytes, shortOfMemory) <= 0
}

// answerEnded answers for the stand-ins that have nothing more to wait for.
func (p *chains) answerEnded() {
	for _, r := range p.redirects.takeStandIns(func(r *heldRedirect) bool { return !p.redirects.isAwaited(r.awaits) }) {
		p.answer(r, &wire.Letter{Kind: wire.Letter_ENDED, SeenBefore: r.seenBefore, Broken: r.broken})
	}
}

// takeStandIns removes those that are chosen, and returns them.
func (s *redirects) takeStandIns(chosen func(*heldRedirect) bool) (taken []*heldRedirect) {
	s.standIns = slices.DeleteFunc(s.standIns, func(r *heldRedirect) bool {
		if !chosen(r) {
			return false
		}
		taken, s.standInBytes, s.changed = append(taken, r), s.standInBytes-r.bytes, true
		return true
	})
	return taken
}

// takeEntry removes the stand-in by which a chain has last entered the partition, among those that are chosen. It returns nil if there is none.
func (s *redirects) takeEntry(chain *wire.Chain, chosen func(*heldRedirect) bool) (entry *heldRedirect) {
	latest := -1
	for _, r := range s.standIns {
		at := slices.Index(chain.Earlier, r.key)
		if at > latest && chosen(r) && slices.Equal(chainOf(r.item.Entry).Earlier, chain.Earlier[:at]) {
			entry, latest = r, at
		}
	}
	s.takeStandIns(func(r *heldRedirect) bool { return r == entry })
	return entry
}

// lastProgress returns when a target last got nearer. Its own partition judges that, but redirects may wait for each other in a circle
// which no partition sees. So a letter counts as getting nearer for only so long.
func (s *redirects) lastProgress(now time.Time, key uint64) time.Time {
	if l := s.sent[key]; l != nil {
		return l.since.Add(min(now.Sub(l.since), maxRedirectWait))
	}
	return s.awaited[key].since
}

// mayHearMore reports whether another partition may yet answer a letter, or write one for a target that an earlier holder has left.
func (p *chains) mayHearMore() bool {
	if !p.isDivided() || !p.others.GetAsking() && !p.restIsHalted && !p.hasMailOut() && !p.hasLettersOut() {
		return false
	}
	for _, to := range p.redirects.awaited {
		if to.inherited {
			return true
		}
	}
	return len(p.redirects.sent) > 0
}
