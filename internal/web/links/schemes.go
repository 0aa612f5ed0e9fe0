package links

// This file has the links that a reader can follow to some content, and a crawl cannot.

import (
	"bytes"
	"strings"
)

// contentSchemes leave out those that start a program or a call, such as mailto, tel, javascript and whatsapp: an archive lacks nothing by those.
const contentSchemes = "ftp ftps ftpes sftp tftp scp rsync gopher gophers gemini nntp news smb afp nfs dav davs webdav s3 gs git svn " +
	"rtsp rtsps rtmp rtmps rtmpe mms mmsh mmst pnm webcal webcals feed ipfs ipns magnet ed2k"

// UnsupportedHost returns the host of a URL that leads to content by another scheme than http and https, or nil for any other reference.
// For a URL that has no host, or an odd one, it returns the scheme and its colon.
func UnsupportedHost(ref []byte) []byte {
	scheme, rest, found := bytes.Cut(trimSpace(ref), []byte(":"))
	if !found || !isContentScheme(scheme) {
		return nil
	}
	host, hasHost := bytes.CutPrefix(rest, []byte("//"))
	if end := bytes.IndexAny(host, "/?# "); end >= 0 {
		host = host[:end]
	}
	host, _, _ = bytes.Cut(host[bytes.LastIndexByte(host, '@')+1:], []byte(":"))
	isOdd := func(r rune) bool { return r > 'z' || !isLetter(byte(r)) && !isDigit(byte(r)) && r != '.' && r != '-' }
	if !hasHost || len(host) == 0 || bytes.ContainsFunc(host, isOdd) {
		return append(bytes.ToLower(scheme), ':')
	}
	return bytes.ToLower(host)
}

func isContentScheme(scheme []byte) bool {
	for known := range strings.SplitSeq(contentSchemes, " ") {
		if equalFold(scheme, known) {
			return true
		}
	}
	return false
}
