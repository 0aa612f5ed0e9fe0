package httpapi

import "context"

// These are for the tests that need the routes of the whole API, and so lie outside the package.
const (
	MaxStrangers, MaxWaiting, MaxHeadBytes = maxStrangers, maxWaiting, maxHeadBytes
	LingerBytes, LingerTime, SpareBodies   = lingerBytes, lingerTime, spareBodies
)

func WriteBurst() int { return Writes.bounds().burst }

func (router *Router) RoomForBody(ctx context.Context, tenant string) (free func(), err error) {
	return router.roomForBody(ctx, tenant)
}
