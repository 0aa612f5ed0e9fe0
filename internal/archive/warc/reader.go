package warc

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"
)

// Block returns the block of a record that a Writer wrote.
func Block(record io.Reader) (io.Reader, error) {
	member, err := gzip.NewReader(record)
	if err != nil {
		return nil, fmt.Errorf("read record: %w", err)
	}
	var length int64
	for text := bufio.NewReader(member); ; {
		line, err := text.ReadString('\n')
		if value, ok := strings.CutPrefix(line, "Content-Length: "); ok && err == nil {
			length, err = strconv.ParseInt(strings.TrimSpace(value), 10, 64)
		}
		if err != nil {
			return nil, fmt.Errorf("read record's header: %w", err)
		}
		if line == "\r\n" {
			return io.LimitReader(text, length), nil
		}
	}
}
