package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/export"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

func (b backend) Exportable(ctx context.Context, caller api.Caller, id string) (export.Crawl, error) {
	c, err := b.owned(ctx, caller, id)
	if err != nil {
		return export.Crawl{}, public(err)
	}
	manifest := archive.Manifest{Crawl: c.ID, Created: timeOf(c.Record.Created), Head: c.Head}
	return export.Crawl{
		ID: c.ID, Tenant: c.Record.Tenant, Created: manifest.Created, Ended: crawl.State(c.Record.State).Ended(),
		Seeds: c.Spec.Seeds, Skips: b.describe(c).Skips, Version: manifest.Size(),
		Open: func(ctx context.Context) (io.ReadSeekCloser, error) { return b.OpenArchive(ctx, caller, id) },
	}, nil
}

func (b backend) SealedFiles(ctx context.Context, caller api.Caller, id string) (files []api.SealedFile, _ error) {
	add := func(c ledger.Crawl) {
		for _, file := range c.Files {
			files = append(files, describeFile(c, file))
		}
	}
	if id != "" {
		c, err := b.owned(ctx, caller, id)
		if add(c); errors.Is(err, ledger.ErrNotFound) {
			err = nil
		}
		return files, public(err)
	}
	query := ledger.Query{Limit: 1000}
	if !caller.Operator {
		query.Tenant = caller.Tenant
	}
	for {
		crawls, next, err := b.catalog().Crawls(ctx, query)
		for _, c := range crawls {
			if !b.damaged(c) {
				add(c)
			}
		}
		if query.Before = next; err != nil || next == "" {
			return files, public(err)
		}
	}
}

func describeFile(c ledger.Crawl, file *wire.SealedFile) api.SealedFile {
	return api.SealedFile{
		Crawl: c.ID, Tenant: c.Record.Tenant, Collection: c.Spec.Name, Name: path.Base(file.Object),
		Size: file.HeaderBytes + file.Length, MD5: file.Md5, SHA1: file.Sha1,
		CrawlStart: timeOf(c.Record.Started).Truncate(time.Second), Sealed: time.Unix(file.SealedUnix, 0).UTC(),
	}
}

func (b backend) OpenSealedFile(ctx context.Context, caller api.Caller, id, name string) (api.SealedFile, io.ReadSeekCloser, error) {
	c, err := b.owned(ctx, caller, id)
	if err != nil {
		return api.SealedFile{}, nil, public(err)
	}
	for _, file := range c.Files {
		if path.Base(file.Object) == name {
			content, err := archive.OpenFile(ctx, b.parts.Store, file)
			return describeFile(c, file), content, err
		}
	}
	return api.SealedFile{}, nil, fmt.Errorf("file %w", api.ErrNotFound)
}
