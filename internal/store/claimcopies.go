package store

// Every upload to a bucket is followed by a read of the cluster's claim, so the claim's disk would stop the whole cluster.
// The claim therefore has copies under other names, which a proof reads when the claim is slow. Only the claim can deny itself.
//
// A gateway may be swapped just as a copy is being stored, and so another store may get that upload. So a copy consists of two
// empty objects, which one coordinator stores one after the other. The second is sent only once the first has been proved
// to lie in the cluster's store. So no swap leaves a whole copy in another store.

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

// claimCopiesPrefix is not OwnerPrefix, where each object names a cluster.
const claimCopiesPrefix = "claims/"

func copiesOf(claim string) (copies []string) {
	for i := 1; i <= namesPerObject; i++ {
		copies = append(copies, fmt.Sprint(claimCopiesPrefix, strings.TrimPrefix(claim, OwnerPrefix), "/", i))
	}
	return copies
}

func halvesOf(copy string) []string { return []string{copy + "a", copy + "b"} }

// CopyClaim gives the claim in a bucket the copies that it lacks, once this coordinator leads. It returns when it has, or ctx ends.
func CopyClaim(ctx context.Context, s Store, leads func() bool) {
	const pause = time.Second / 2
	for failures := 0; ; wait.Sleep(ctx, wait.Backoff(failures, pause, time.Minute)) {
		if ctx.Err() != nil {
			return
		} else if !leads() {
			continue
		} else if copyClaim(ctx, s) {
			return
		}
		failures++
	}
}

func copyClaim(ctx context.Context, s Store) (done bool) {
	switch s := s.(type) {
	case *s3:
		o := s.owner.Load()
		return o != nil && forAll(ctx, copiesOf(o.claim), s.storeCopy) == nil
	case *apart:
		main, own := copyClaim(ctx, s.main), copyClaim(ctx, s.own)
		return main && own
	}
	return true
}

func (s *s3) storeCopy(ctx context.Context, copy string) error {
	for _, half := range halvesOf(copy) {
		has, err := s.has(ctx, half)
		if err == nil && !has {
			err = s.put(ctx, half, strings.NewReader(""), 0)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findClaimOrCopy is find for the claim.
func (s *s3) findClaimOrCopy(ctx context.Context, gw *gateway, client *minio.Core, claim string) (version string, _ error) {
	c := contest{names: append([]string{claim}, copiesOf(claim)...), polled: true, settles: func(name string, _ error) bool { return name == claim }}
	return s.findAny(ctx, gw, client, c, func(ctx context.Context, client *minio.Core, name string) (string, error) {
		if name == claim {
			return s.find(ctx, client, claim)
		}
		var versions string
		for _, half := range halvesOf(name) {
			version, err := s.find(ctx, client, half)
			if err != nil {
				return "", err
			}
			versions += version
		}
		return versions, nil
	})
}

// findAny runs a contest of a proof. At a silent gateway, all proofs together get one short connection for each further name, lest those pile up.
func (s *s3) findAny(ctx context.Context, gw *gateway, client *minio.Core, c contest, find func(context.Context, *minio.Core, string) (string, error)) (version string, _ error) {
	return race(ctx, s.proofs, c, func(ctx context.Context, name string) (string, error) {
		if name != c.names[0] && gw.isSilent() {
			done, err := gw.awaitTurn(ctx, name, 1)
			if err != nil {
				return "", err
			}
			defer done()
			ctx, cancel := context.WithTimeout(ctx, proofOverdue)
			defer cancel()
			return find(ctx, cmp.Or(gw.direct, client), name)
		}
		return find(ctx, client, name)
	})
}

// readClaim is a Get of the claim, for which a copy will do.
func (s *s3) readClaim(ctx context.Context, claim string) error {
	_, err := call(ctx, s.gateways, 0, proved(s, false, func(t try) (string, error) { return s.findClaimOrCopy(t.ctx, t.gateway, t.reader(), claim) }))
	return s3Error("get", claim, err)
}
