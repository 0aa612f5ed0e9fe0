package ledger

import (
	"cmp"
	"context"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// CompleteUpload admits an import whose file is stored. It returns its id, or that of the import which the key has made before.
func (l *Ledger) CompleteUpload(ctx context.Context, call *Call, tenant, id, idempotencyKey string, file *wire.ImportFile) (made string, _ error) {
	request := requestDigest(tenant, idempotencyKey)
	var outcome string
	err := l.apply(ctx, Latest, call, &applicant{subject: cmp.Or(request, id), tenant: tenant, decide: func(a *rules.Admission) (err error) {
		outcome, err = a.CompleteUpload(id, request, file)
		return err
	}})
	if err != nil { // The decision may still be running.
		return "", err
	}
	return outcome, nil
}
