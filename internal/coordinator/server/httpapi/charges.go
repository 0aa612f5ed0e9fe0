package httpapi

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"
)

// CallsPerLookup is what its tenant pays for a lookup's reads from the store, which every crawl's commits need too.
const CallsPerLookup = 4

// ChargeRewrite has the caller pay for a large record that a change has rewritten. The price is high,
// since every coordinator syncs it to its disk, and the backup copies it to the store.
func (ls *Limiters) ChargeRewrite(caller Caller, kind CallKind, record proto.Message) {
	const ledgerBytesPerCall = 512
	ls.Charge(caller.Tenant, kind, max(0, proto.Size(record)-BytesPerCall)/ledgerBytesPerCall)
}

// RunCheck runs a check whose cost depends on the request. A tenant's checks
// run one at a time, and it pays for their time, whether they pass or not.
func (ls *Limiters) RunCheck(ctx context.Context, caller Caller, check func() error) error {
	// The rest of the call needs time too. Otherwise a tenant with a long line would get 503s, and perhaps their crawls as well.
	ctx, cancel := context.WithTimeout(ctx, CallTimeout/2)
	defer cancel()
	return ls.RunCharged(ctx, caller, checks, check)
}

// Enter waits for a tenant's turn at some work that takes no CPU. The work must end with a call of leave.
func (ls *Limiters) Enter(ctx context.Context, tenant string, kind CallKind) (leave func(), _ error) {
	limiter := ls.of(tenant, kind)
	return limiter.leave, limiter.enter(ctx)
}

// RunCharged does some work once its tenant has paid for the earlier work of that kind, and charges for its time.
func (ls *Limiters) RunCharged(ctx context.Context, caller Caller, kind CallKind, work func() error) error {
	if caller.Operator {
		return work()
	}
	limiter := ls.of(caller.Tenant, kind)
	if err := limiter.enter(ctx); err != nil {
		return err
	}
	defer limiter.leave()
	began := time.Now()
	err := work()
	limiter.charge(int(time.Since(began) / timePerCall))
	return err
}

// ChargeTime makes a tenant pay for some work of a kind of call. Its next calls wait for that.
func (ls *Limiters) ChargeTime(tenant string, kind CallKind, work time.Duration) {
	ls.Charge(tenant, kind, int(work/timePerCall))
}

// AwaitTurn is for work that is no call. It waits until a tenant has paid for its earlier work of that kind.
func (ls *Limiters) AwaitTurn(ctx context.Context, tenant string, kind CallKind) error {
	return ls.of(tenant, kind).await(ctx, CallsPerLookup)
}
