package fetch

import (
	"io"

	"github.com/harborlight/fairshare/internal/archive/warc"
)

// Load makes an Exchange of a response that was kept as it arrived. It has no request. Unless reserve is nil, it is asked before the disk is used.
func (c *Client) Load(url string, response io.Reader, reserve func(size int64) error) (*Exchange, error) {
	x := &Exchange{URL: url, wire: spool{storage: c.storage, reserve: reserve}}
	var err error
	for err == nil {
		_, err = x.wire.fill(response)
		if x.head == "" && x.wire.file == nil {
			x.head = string(x.wire.tail[:headSize(x.wire.tail, 0)])
		}
	}
	if err == io.EOF {
		err = x.wire.finish(0)
	}
	if err != nil {
		x.Close()
		return nil, err
	}
	_, x.Status = warc.StatusLine(x.head)
	x.framing, _ = x.chooseFraming()
	x.gzipped = x.isGzipFile()
	return x, nil
}
