// Package trouble decides whether a failure is a page's or its host's, and what to ask for next.
// It does no I/O, and takes the time as an argument. How fast a host is asked is the gate's affair.
//
// A [Host] is told how each request has ended (events.go), and answers with a [Plan] (plan.go).
//
// # Is the host up?
//
//	well --a failure--> resting --patience used up--> overdue --nothing else to do--> given up
//	  ^                    |                             |
//	  +---a good answer----+-----------------------------+
//
// A host in trouble gets one request, the probe, after each rest (outage.go). Only a probe's
// answer ends the trouble, since an older request may have been answered before it began.
//
// # Is the page bad?
//
// A page keeps its error only after three tries, and only if the host has answered other requests, the
// controls, since the try before the last (page.go). A control is a new page. If there is none, it is a HEAD
// for a page that the host has served (head.go, controls.go). An answer for robots.txt is none, since
// many sites serve that while they are down. But if it fails, the host is down whatever a HEAD says.
// A cache may answer a HEAD while its site is down. So if the trouble lasts, HEADs get a query and a path that no cache has seen.
//
// The last try waits for more controls than the second, so that a host cannot flap in step with them.
// Each failure that turns out to have been the host's earns all its pages more tries. A 429 is never a try.
// Where no control can be had, the page is the probe until the host's patience ends.
package trouble
