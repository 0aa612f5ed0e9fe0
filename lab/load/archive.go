package load

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"net/http"
	"net/textproto"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/harborlight/fairshare/lab/internal/wait"
	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
)

// scanWARC calls each with the header and block of every record in a .warc.gz stream,
// and then member with the size of the gzip member in which it ended.
func scanWARC(compressed io.Reader, each func(header textproto.MIMEHeader, block io.Reader) error, member func(size int64)) error {
	unread := &io.LimitedReader{R: compressed, N: math.MaxInt64}
	buffered, reader := bufio.NewReaderSize(unread, 1<<16), bufio.NewReaderSize(nil, 1<<16)
	left := func() int64 { return unread.N + int64(buffered.Buffered()) }
	var plain gzip.Reader
	for n := 0; ; {
		before := left()
		if err := plain.Reset(buffered); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		plain.Multistream(false)
		for reader.Reset(&plain); ; n++ {
			if _, err := reader.Peek(1); err == io.EOF {
				break
			}
			if err := scanRecord(reader, each); err != nil {
				return fmt.Errorf("record %d: %w", n, err)
			}
		}
		member(before - left())
	}
}

func scanRecord(reader *bufio.Reader, each func(textproto.MIMEHeader, io.Reader) error) error {
	text := textproto.NewReader(reader)
	version, err := text.ReadLine()
	if err != nil {
		return err
	}
	if version != "WARC/1.1" {
		return fmt.Errorf("begins with %.40q", version)
	}
	header, err := text.ReadMIMEHeader()
	if err != nil {
		return err
	}
	length, err := strconv.ParseInt(header.Get("Content-Length"), 10, 64)
	if err != nil {
		return err
	}
	block := io.LimitReader(reader, length)
	if err := each(header, block); err != nil {
		return err
	}
	var end [4]byte
	if _, err := io.Copy(io.Discard, block); err != nil {
		return err
	}
	if _, err := io.ReadFull(reader, end[:]); err != nil {
		return err
	}
	if !bytes.Equal(end[:], []byte("\r\n\r\n")) {
		return errors.New("does not end where its length says")
	}
	return nil
}

// digestArchive reads an archive of a site. What is wrong with its content goes into Flaws.
func digestArchive(compressed io.Reader, site *web.Graph) *record.Archive {
	var (
		archive = new(record.Archive)
		message = bufio.NewReader(nil)
		digest  = web.NewDigest()
		buffer  = make([]byte, 32<<10)
		url     string // of the latest record
		size    int64  // of the latest records, which all have that URL
		isLater bool   // The latest record is no part of an exchange. What a page's scripts have built is added long after the page.
	)
	err := scanWARC(compressed, func(header textproto.MIMEHeader, block io.Reader) error {
		kind := header.Get("WARC-Type")
		if isLater = kind != "request" && kind != "response" && kind != "revisit"; isLater {
			return nil
		}
		if next := header.Get("WARC-Target-URI"); next != url {
			url, size = next, 0
		}
		if kind == "request" {
			return nil
		}
		page := record.Page{Ref: site.Locate(url), Truncated: header.Get("WARC-Truncated") != ""}
		if page.Ref.Class() == web.Robots {
			return nil
		}
		date := header.Get("WARC-Date")
		if page.Revisit = header.Get("WARC-Type") == "revisit"; page.Revisit {
			page.Truncated = header.Get("WARC-Truncated") != "length" // A revisit lacks its payload, and must say so.
			date = header.Get("WARC-Refers-To-Date")
			if target := header.Get("WARC-Refers-To-Target-URI"); target != url {
				return fmt.Errorf("is of %s, and refers to %q", url, target)
			}
		}
		page.Date = crc32.ChecksumIEEE([]byte(date))
		lease, err := parseLease(header.Get("Fairshare-Lease"))
		if err != nil {
			return err
		}
		if !slices.Contains(archive.Leases, lease) {
			archive.Leases = append(archive.Leases, lease)
		}
		page.Lease = uint32(slices.Index(archive.Leases, lease))
		message.Reset(block)
		if response, err := http.ReadResponse(message, nil); err == nil {
			digest.Reset()
			_, err := io.CopyBuffer(digest, struct{ io.Reader }{response.Body}, buffer)
			receipt, ok := web.ParseReceipt(response.Header.Get(web.ReceiptHeader))
			page.Status, page.Receipt = uint16(response.StatusCode), receipt
			page.Intact = ok && err == nil && digest.Sum64() == receipt.Digest
		}
		archive.Pages = append(archive.Pages, page)
		return nil
	}, func(member int64) {
		if isLater {
			return
		}
		size += member
		if n := len(archive.Pages); n > 0 && archive.Pages[n-1].Ref == site.Locate(url) {
			archive.Pages[n-1].Bytes = uint32(size)
		}
	})
	if err != nil {
		archive.Flaws = append(archive.Flaws, err.Error())
	}
	return archive
}

func parseLease(value string) (record.Lease, error) {
	slash := strings.LastIndexByte(value, '/')
	token, err := strconv.ParseInt(value[slash+1:], 10, 64)
	if slash < 0 || err != nil {
		return record.Lease{}, fmt.Errorf("names the lease %q", value)
	}
	return record.Lease{Partition: value[:slash], Token: token}, nil
}

// A tap counts the bytes of a download and remembers whether the transport failed.
// It gives up on a download that stalls.
type tap struct {
	io.Reader
	stall *time.Timer
	bytes int64
	err   error
}

func (t *tap) Read(p []byte) (int, error) {
	n, err := t.Reader.Read(p)
	t.stall.Reset(patience)
	if t.bytes += int64(n); err != nil && err != io.EOF {
		t.err = err
	}
	return n, err
}

// download adds the digest of one download to the record, unless it broke off.
func (c *crawl) download(ctx context.Context, final bool) error {
	d := c.driver
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stall := time.AfterFunc(patience, cancel)
	defer stall.Stop()
	sent := d.now()
	response, err := d.open(ctx, d.others, d.pick(), c.request("download", http.MethodGet, "/warc"))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != 200 {
		return fmt.Errorf("status %d", response.StatusCode)
	}
	body := &tap{Reader: response.Body, stall: stall}
	if final && d.KeepDir != "" {
		file, err := os.Create(filepath.Join(d.KeepDir, c.Plan.Name+".warc.gz"))
		if err != nil {
			return err
		}
		defer file.Close()
		body.Reader = io.TeeReader(response.Body, file)
	}
	archive := digestArchive(body, c.Plan.Site.Graph())
	if body.err != nil {
		return body.err
	}
	archive.Call, archive.Final, archive.Bytes = record.Call{Sent: sent, Received: d.now()}, final, body.bytes
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Archives = append(c.Archives, archive)
	return nil
}

// downloadFinal asks for the counts before and after, so that they can be held against the archive.
func (c *crawl) downloadFinal(ctx context.Context) error {
	if err := c.pollPatiently(ctx); err != nil {
		return err
	}
	err := c.download(ctx, true)
	for try := 1; err != nil && try < 6 && wait.Sleep(ctx, time.Duration(try-1)*500*time.Millisecond); try++ {
		err = c.download(ctx, true)
	}
	if err != nil {
		c.driver.complain("%s (%s) cannot be downloaded: %v", c.Plan.Name, c.ID, err)
	}
	c.readOutputs(ctx)
	return c.pollPatiently(ctx)
}
