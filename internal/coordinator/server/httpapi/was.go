package httpapi

// A change that replaces a whole list may say what it took the list to be, so that it undoes nobody else's.

import (
	"fmt"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
)

// ErrChanged returns the 409 for a change that was based on an earlier state of something, such as "seeds".
func ErrChanged(what string) error {
	return fmt.Errorf("%w: someone else has changed its %s meanwhile, so nothing was saved; look at it again, and repeat your change", ledger.ErrConflict, what)
}

// CheckListWas refuses a change if a list is no longer what the request says it was. A request need not say.
func CheckListWas(what string, was, now []string) error {
	if was != nil && !slices.Equal(was, now) {
		return ErrChanged(what)
	}
	return nil
}

// CheckMetadataWas is CheckListWas for metadata.
func CheckMetadataWas(was, now crawl.Metadata) error {
	if was == nil {
		return nil
	}
	for _, elements := range []crawl.Metadata{was, now} {
		for element := range elements {
			before, _ := was.Texts(element)
			if after, _ := now.Texts(element); !slices.Equal(before, after) {
				return ErrChanged("metadata")
			}
		}
	}
	return nil
}
