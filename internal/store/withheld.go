package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"
)

// Withheld is the error of a Get of an object that the store will not give out for now. That says nothing against its bytes.
type Withheld struct {
	Object string
	// Cold means that a lifecycle rule has moved it to cold storage, from which the bucket's owner can restore it.
	// Otherwise a policy or a key of the bucket forbids reading it.
	Cold  bool
	Cause error
}

func (w *Withheld) Error() string {
	if w.Cold {
		return "it is in cold storage"
	}
	return w.Cause.Error()
}

func (w *Withheld) Unwrap() error { return w.Cause }

// IsWithheld reports whether an error is a *Withheld.
func IsWithheld(err error) bool {
	_, ok := errors.AsType[*Withheld](err)
	return ok
}

// ColdObject returns the name of the object in cold storage that an error is about, or "".
func ColdObject(err error) string {
	if w, ok := errors.AsType[*Withheld](err); ok && w.Cold {
		return w.Object
	}
	return ""
}

// asWithheld returns a Get's error as a *Withheld, if S3 has refused the object.
func asWithheld(name string, err error) error {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	cold := response.Code == "InvalidObjectState"
	if cold || response.StatusCode == http.StatusForbidden && response.Code == minio.AccessDenied || strings.HasPrefix(response.Code, "KMS.") {
		return &Withheld{Object: name, Cold: cold, Cause: err}
	}
	return err
}

// ListedSize returns an object's size without reading it, and so works for one that is withheld.
func ListedSize(ctx context.Context, s Store, name string) (int64, error) {
	for object, err := range s.List(ctx, name, "") {
		if err != nil || object.Name == name {
			return object.Size, err
		}
		break
	}
	return 0, fmt.Errorf("list %s: %w", name, ErrNotFound)
}
