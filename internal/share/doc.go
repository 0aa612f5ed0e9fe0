// Package share divides the cluster's fetch slots among crawls. It does no I/O,
// takes no locks and has time passed in, so that a simulation can drive the
// very code that runs in production.
//
// The unit is slot-time, the seconds for which a crawl's requests are open.
// Counting requests would let a crawl of a slow site sit on every slot.
//
// Fair on each worker is not fair overall, so there are two levels. The
// leader's [Planner] computes each crawl's share, the weighted max-min division
// of all slots, and lays it out as grants: on the crawl's holder first, and the
// rest on a few borrowers. Each worker's [Slicer] decides which waiting request
// gets a free slot, so that every grant is met and spare slots are used. It
// reports what each crawl really got, and the Planner corrects for that.
//
// Crawls come in two kinds. A hungry crawl could use far more than its share,
// so a slot that it misses now can be made up later. A prompt crawl, typically
// a small polite one, has a demand near or below its share: every moment that
// it waits is lost for good. Prompt crawls therefore go first, up to a ceiling,
// and hungry ones take turns at the rest. Going first is worth nothing while every
// slot is taken, so the Slicer also forecasts when their connections will be back
// from their rests, and leaves a slot idle if filling it would keep one waiting.
// What that costs is a toll, which hungry crawls pay in their grants and prompt
// ones in waiting, so that all go short alike.
package share
