package fixity

// A cold copy cannot be read. But its bucket tells the SHA-256 that it checked at the upload, and a check has just read the store's copy.

import (
	"bytes"
	"crypto/sha256"
	"io"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/store"
)

// bucket returns nil unless the replica is one.
func (k *keeper) bucket() store.Bucket {
	if k.Replica == nil {
		return nil
	}
	bucket, _ := k.Replica.Store.(store.Bucket)
	return bucket
}

// scanMain also returns the SHA-256 of the object's pieces, if they are sound and a cold copy could be judged by that.
// Two copies may differ between the pieces, so those must leave no gap.
func (b *batch) scanMain(o archive.Object) (_ doubt, sum []byte) {
	var covered int64
	for _, p := range o {
		covered += p.Length
	}
	if b.bucket() == nil || covered != o.End() {
		return b.main.scan(b.ctx, o, b.pace, io.Discard), nil
	}
	whole := sha256.New()
	d := b.main.scan(b.ctx, o, b.pace, whole)
	if d.withheld || d.long || len(d.suspects) > 0 {
		return d, nil
	}
	return d, whole.Sum(nil)
}

// judgeCold returns a doubt of all pieces if the replica's copy is withheld, and was uploaded with other bytes than have a sum.
func (b *batch) judgeCold(o archive.Object, d doubt, sum []byte) doubt {
	if !d.withheld || sum == nil || d.size != o.End() {
		return d
	}
	kept, err := b.bucket().KeptSum(b.ctx, o.Name())
	if err != nil || kept != nil && !bytes.Equal(kept, sum) {
		return doubt{suspects: o, unknown: err}
	}
	return d
}
