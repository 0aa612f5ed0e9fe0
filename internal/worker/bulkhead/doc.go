// Package bulkhead divides a worker's CPU, memory and disk among its crawls, so
// that a crawl which takes too much of one delays itself, and hardly any other.
//
// A [Scheduler] runs the work on pages, least served crawl first. A [Budget] bounds the
// memory of pages on their way to the store, and a [Disk] the space for those that
// are too large for memory. A [wait.Poller] keeps all that work from delaying requests.
// Slots are divided by package share.
package bulkhead
