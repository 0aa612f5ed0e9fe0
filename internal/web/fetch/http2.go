package fetch

// HTTP/2 is spoken beneath the rest of the client, which writes and reads the syntax of HTTP/1.1 as ever. That is the form that
// archives and their readers need, and so all bounds and deadlines are the same. A connection has one request open at a time.

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// The defaults of RFC 9113.
	frameHeaderBytes, frameBytes, tableBytes, firstWindow = 9, 16 << 10, 4 << 10, 1<<16 - 1

	// ourWindow takes no memory, since nothing is read before it is wanted.
	ourWindow = 1 << 30
	// maxIdleFrames may come in a row that bring nothing of the response.
	maxIdleFrames = 1000
	// maxAllHeadsBytes is for a response's head, with the interim heads, trailers and other streams' heads that are dropped.
	maxAllHeadsBytes = 2 * maxHeadBytes
	// http2Bytes is about what the buffers and tables of a connection take.
	http2Bytes = 4 * frameBytes
)

// errGoneBefore is the site's word that it has not begun the request, and never will (RFC 9113, 6.8).
var errGoneBefore = errors.New("HTTP/2: the site ended the connection before the request")

// An http2Conn translates between HTTP/1.1 and the frames on a connection. Each Write is a whole request.
// Read then gives the response, and io.EOF only if the site has said that it is whole.
type http2Conn struct {
	net.Conn
	source frameSource
	out    bytes.Buffer // frames that have yet to be sent
	frames *http2.Framer

	window, newWindow int // how much may be sent on the connection, and on a new stream
	unreported        int // bytes received, for which the connection's window has not been widened
	headBytes         int // of all heads since the last request, on the wire or decoded, whichever is more
	goingAway         bool

	stream http2Stream
}

// An http2Stream is the latest request.
type http2Stream struct {
	id                 uint32
	unsent, unread     []byte
	window, unreported int
	hasHead, ended     bool
}

// A frameSource is what the framer reads. That takes all CONTINUATION frames of a head in one call, so only its reads show them.
type frameSource struct {
	in      *bufio.Reader // only to peek, since TLS has a buffer
	toll    *toll         // of the open request
	headers int           // about how many frames the present call has begun
	bytes   int           // that it has read
}

var errIdleFrames = errors.New("HTTP/2: too many frames without content")

func (s *frameSource) Read(p []byte) (int, error) {
	if len(p) == frameHeaderBytes {
		s.headers++
	}
	if s.headers > maxIdleFrames {
		return 0, errIdleFrames
	} else if s.bytes > maxAllHeadsBytes { // Only a head can be longer than a frame.
		return 0, errHugeHeader
	}
	n, err := s.in.Read(p)
	s.bytes += n
	s.toll.noteRead(n)
	return n, err
}

func newHTTP2Conn(secure net.Conn) *http2Conn {
	c := &http2Conn{Conn: secure, window: firstWindow, newWindow: firstWindow}
	c.source.in = bufio.NewReaderSize(secure, frameHeaderBytes)
	c.frames = http2.NewFramer(&c.out, &c.source)
	c.frames.ReadMetaHeaders, c.frames.MaxHeaderListSize = hpack.NewDecoder(tableBytes, nil), maxHeadBytes
	c.frames.SetMaxReadFrameSize(frameBytes)
	c.frames.SetReuseFrames()
	c.out.WriteString(http2.ClientPreface)
	// Writing a frame to a buffer cannot fail, here and below.
	_ = c.frames.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: ourWindow},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeadBytes})
	_ = c.frames.WriteWindowUpdate(0, ourWindow-firstWindow)
	return c
}

// SetReadDeadline covers writing too, since frames that are read may need replies.
func (c *http2Conn) SetReadDeadline(t time.Time) error { return c.SetDeadline(t) }

// isOfConnection is true of the fields that HTTP/2 forbids (RFC 9113, 8.2.2).
func isOfConnection(name string) bool {
	return slices.Contains([]string{"connection", "proxy-connection", "keep-alive", "transfer-encoding", "upgrade", "te"}, name)
}

func (c *http2Conn) Write(request []byte) (int, error) {
	if old := c.stream; old.id > 0 && (!old.ended || len(old.unsent) > 0) {
		_ = c.frames.WriteRSTStream(old.id, http2.ErrCodeCancel)
	}
	head, body, _ := bytes.Cut(request, []byte("\r\n\r\n"))
	c.stream = http2Stream{id: (c.stream.id + 1) | 1, unsent: body, window: c.newWindow}
	c.headBytes = 0
	block := headerBlock(string(head))
	for first := true; len(block) > 0; first = false {
		piece := block[:min(len(block), frameBytes)]
		if block = block[len(piece):]; first {
			_ = c.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: c.stream.id, BlockFragment: piece, EndStream: len(body) == 0, EndHeaders: len(block) == 0})
		} else {
			_ = c.frames.WriteContinuation(c.stream.id, len(block) == 0, piece)
		}
	}
	return len(request), c.flush()
}

// headerBlock encodes a request's head without a table, so that no site's setting matters and no secret can be guessed from sizes.
func headerBlock(head string) []byte {
	lines := strings.Split(head, "\r\n")
	start := strings.Fields(lines[0])
	fields := []hpack.HeaderField{{Name: ":method", Value: start[0]}, {Name: ":authority"}, {Name: ":scheme", Value: "https"}, {Name: ":path", Value: start[1]}}
	for _, line := range lines[1:] {
		name, value, _ := strings.Cut(line, ":")
		if name, value = strings.ToLower(name), trimBlanks(value); name == "host" {
			fields[1].Value = value
		} else if !isOfConnection(name) {
			fields = append(fields, hpack.HeaderField{Name: name, Value: value})
		}
	}
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	encoder.SetMaxDynamicTableSize(0)
	for _, field := range fields {
		_ = encoder.WriteField(field)
	}
	return block.Bytes()
}

// flush sends the frames that wait, and as much of the request's body as the site has room for.
func (c *http2Conn) flush() error {
	for s := &c.stream; min(len(s.unsent), s.window, c.window) > 0; {
		n := min(len(s.unsent), s.window, c.window, frameBytes)
		_ = c.frames.WriteData(s.id, n == len(s.unsent), s.unsent[:n])
		s.unsent, s.window, c.window = s.unsent[n:], s.window-n, c.window-n
	}
	_, err := c.out.WriteTo(c.Conn)
	return err
}

func (c *http2Conn) Read(p []byte) (int, error) {
	s := &c.stream
	for frames := 0; len(s.unread) == 0; frames++ {
		if s.ended {
			return 0, io.EOF
		} else if frames == maxIdleFrames {
			return 0, errIdleFrames
		} else if c.out.Len() > 0 {
			c.source.toll.add(replyCPU)
		}
		if err := c.flush(); err != nil {
			return 0, err
		}
		if err := c.readFrame(); errors.Is(err, io.EOF) {
			return 0, io.ErrUnexpectedEOF
		} else if err != nil {
			return 0, err
		}
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

// isQuiet takes the frames that an idle connection has got, and reports whether it can be used. Reading must not block.
func (c *http2Conn) isQuiet() bool {
	c.stream.unread = nil
	for range maxIdleFrames {
		if _, err := c.source.in.Peek(1); err != nil {
			return isTimeout(err) && !c.goingAway && c.stream.id < 1<<30
		} else if c.readFrame() != nil {
			break
		}
	}
	return false
}

func (c *http2Conn) readFrame() error {
	c.source.headers, c.source.bytes = 0, 0
	frame, err := c.frames.ReadFrame()
	if err != nil {
		return err
	}
	s := &c.stream
	if frame.Header().StreamID != s.id || s.ended {
		s = &http2Stream{ended: true} // Nobody waits for it.
	}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		c.source.toll.add(headByteCPU * time.Duration(c.source.bytes))
		if c.headBytes += max(c.source.bytes, fieldsBytes(frame)); c.headBytes > maxAllHeadsBytes {
			return errHugeHeader
		}
		err := s.takeFields(frame)
		if s.hasHead && fieldsBytes(frame) > http2Bytes { // The decoder would keep a buffer as large, for which no slot has room.
			c.frames.ReadMetaHeaders, c.goingAway = nil, true
		}
		return err
	case *http2.HeadersFrame: // trailers, once the decoder is gone
		s.ended = s.ended || frame.StreamEnded()
	case *http2.DataFrame:
		if c.widen(0, &c.unreported, frame.Length); s.ended {
			break
		} else if !s.hasHead {
			return errNotHTTP
		}
		c.widen(s.id, &s.unreported, frame.Length)
		s.unread, s.ended = frame.Data(), frame.StreamEnded()
	case *http2.RSTStreamFrame:
		if !s.ended {
			return fmt.Errorf("HTTP/2: the site ended the request with %v", frame.ErrCode)
		}
	case *http2.GoAwayFrame:
		if c.goingAway = true; frame.LastStreamID < c.stream.id && frame.ErrCode == http2.ErrCodeNo {
			return errGoneBefore
		} else if frame.LastStreamID < c.stream.id {
			return fmt.Errorf("HTTP/2: the site ended the connection with %v", frame.ErrCode)
		}
	case *http2.WindowUpdateFrame:
		if s.window += int(frame.Increment); frame.StreamID == 0 {
			c.window += int(frame.Increment)
		}
	case *http2.SettingsFrame:
		if size, ok := frame.Value(http2.SettingInitialWindowSize); ok {
			c.stream.window, c.newWindow = c.stream.window+int(size)-c.newWindow, int(size)
		}
		if !frame.IsAck() {
			return c.frames.WriteSettingsAck()
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			return c.frames.WritePing(true, frame.Data)
		}
	case *http2.PushPromiseFrame:
		return errors.New("HTTP/2: the site pushes although it may not")
	}
	return nil
}

// widen lets the site go on sending, once it has used half of a window.
func (c *http2Conn) widen(id uint32, unreported *int, received uint32) {
	if *unreported += int(received); *unreported >= ourWindow/2 {
		_ = c.frames.WriteWindowUpdate(id, uint32(*unreported))
		*unreported = 0
	}
}

// fieldsBytes is a little more than the fields take in the syntax of HTTP/1.1.
func fieldsBytes(frame *http2.MetaHeadersFrame) (n int) {
	for _, field := range frame.Fields {
		n += int(field.Size())
	}
	return n
}

// takeFields drops interim responses and trailers, for which the record has no place.
func (s *http2Stream) takeFields(frame *http2.MetaHeadersFrame) error {
	status, _ := strconv.Atoi(frame.PseudoValue("status"))
	switch {
	case s.ended, s.hasHead, status/100 == 1:
	case frame.Truncated:
		return errHugeHeader
	default:
		head := fmt.Appendf(make([]byte, 0, fieldsBytes(frame)), "HTTP/1.1 %d %s\r\n", status, http.StatusText(status))
		for _, field := range frame.RegularFields() { // The framer has refused any with a line's end in it.
			if !isOfConnection(field.Name) {
				for _, part := range [...]string{field.Name, ": ", field.Value, "\r\n"} {
					head = append(head, part...)
				}
			}
		}
		s.unread, s.hasHead = append(head, "\r\n"...), true
	}
	s.ended = s.ended || frame.StreamEnded()
	return nil
}
