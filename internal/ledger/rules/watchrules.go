package rules

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

func isSameWatch(a, b []*wire.WatchRule) bool {
	return slices.EqualFunc(a, b, func(a, b *wire.WatchRule) bool { return proto.Equal(a, b) })
}

// replaceWatch fails with ErrSitesChanged if someone else has changed a collection's watch since it was read.
func replaceWatch(record, read *wire.CollectionRecord, watch []*wire.WatchRule) error {
	if record.Id != read.Id || !isSameWatch(record.Watch, read.Watch) && !isSameWatch(record.Watch, watch) {
		return ErrSitesChanged
	}
	record.Watch = watch
	return nil
}

// ReplaceWatch replaces the rules that a collection had when it was read, or fails with ErrSitesChanged.
func (s *Collections) ReplaceWatch(t *Tx, read *wire.CollectionRecord, watch []*wire.WatchRule) error {
	return s.Edit(t, read.Tenant, read.Name, "", func(record *wire.CollectionRecord) error { return replaceWatch(record, read, watch) })
}

// SettleWatch is ReplaceWatch for a migration, which a tenant that is full gets too.
func (s *Collections) SettleWatch(t *Tx, read *wire.CollectionRecord, watch []*wire.WatchRule) error {
	record := proto.CloneOf(s.collection(t, read.Tenant, read.Name))
	if record == nil {
		return nil
	} else if err := replaceWatch(record, read, watch); err != nil {
		return err
	}
	s.putCollection(t, record)
	return nil
}
