// Package novelty measures whether a crawl's pages still bring new content, and so ends traps.
//
// The worker that reads a page makes a [Sketch] of it: a hash for each block of its text, without numbers, clocks and
// random tokens, and further hashes for its numbers and its pictures. The crawl's holder gives the sketch to its
// [Tracker], which compares it with what the site has shown so far, and grades the page:
//
//	fresh     it has new words, a new picture, or is a new file
//	numbered  it is new only in a number, as a catalogue's pages may be
//	barren    it is new only in a date, a token, the order of known things, or an echo of its URL
//
// A barren page is saved like any other, and its grade alone costs it no link. A family is all that the crawl has
// reached through pages that were not fresh. It has an allowance of new links, which what it finds pays back. Once that
// is spent, it loses the links of those kinds that have lately led only to barren pages. So a calendar loses its further
// months, and keeps a link to an event. Nothing is ever taken from a fresh page.
//
// Pages that are new only in their pictures are followed without end, and the caller is told when they may be a trap (pictures.go).
//
// The Tracker also knows the other names of saved pages (aliases.go), and which pages are those of a
// bot filter (filters.go).
//
// All memory is bounded, and forgetting only makes pages look fresh. The package does no I/O, and reads no clock.
// journal/50 has the reasons for its numbers.
package novelty
