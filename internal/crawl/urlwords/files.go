package urlwords

// This file tells by its URL whether a link leads to a file, and not to a page. A wrong guess costs one request.

import (
	"bytes"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// Lists of words, each between spaces.
const (
	fileEndings = " pdf doc docx docm dot dotx rtf odt ods odp odg ott wpd wps pages numbers key xls xlsx xlsm xlsb csv tsv ppt pptx pps ppsx pub vsd vsdx txt epub mobi azw3 djvu ps eps xps tex" +
		" kml kmz gpx geojson dwg dxf glb gltf stl parquet sav dta ics zip gz tgz bz2 xz 7z rar tar" +
		" jpg jpeg jfif jp2 jxl png gif webp avif heic heif svg bmp tif tiff psd dng" +
		" mp3 m4a m4b aac wav wma ogg oga opus flac aif aiff mid midi ra" +
		" mp4 m4v mov avi wmv mpg mpeg webm ogv mkv flv f4v 3gp swf rm m3u m3u8 mpd pls ram vtt srt "
	pageEndings = " html htm shtml xhtml "
	// fileWords are folders and programs that hand files out.
	fileWords = " download downloads dl downloadfile filedownload getfile file files attachment attachments bitstream bitstreams blobs uploads pdf" +
		" document documents documentcenter getdocument showdocument showpublisheddocument viewdocument viewcontent viewfile openfile getattachment getmedia filestream datastream datafile fulltext export "
	// fileHosts begin the names of hosts that have only files, and bucketDomains end them.
	fileHosts     = " cdn assets static media files file uploads download downloads dl img images storage bucket s3 attachments "
	bucketDomains = "amazonaws.com cloudfront.net storage.googleapis.com firebasestorage.googleapis.com googleusercontent.com blob.core.windows.net r2.dev r2.cloudflarestorage.com " +
		"digitaloceanspaces.com backblazeb2.com wasabisys.com akamaihd.net b-cdn.net"
)

// isAmong ignores case.
func isAmong(word []byte, list string) bool {
	var buffer [32]byte
	if len(word) == 0 || len(word)+2 > len(buffer) {
		return false
	}
	return strings.Contains(list, string(append(appendLower(append(buffer[:0], ' '), word), ' ')))
}

func appendLower(text, word []byte) []byte {
	for _, c := range word {
		if 'A' <= c && c <= 'Z' {
			c += 'a' - 'A'
		}
		text = append(text, c)
	}
	return text
}

// endingOf returns what follows the last dot of a name, or nothing.
func endingOf(name []byte) []byte {
	name, _, _ = bytes.Cut(name, []byte(";"))
	if dot := bytes.LastIndexByte(name, '.'); dot >= 0 {
		return name[dot+1:]
	}
	return nil
}

// IsFileName reports whether a name, such as minutes.pdf, is that of a document, a picture, a sound or a film.
func IsFileName(name []byte) bool {
	return isAmong(endingOf(name), fileEndings) && !bytes.HasSuffix(name, []byte(".xml.gz")) // That is a sitemap.
}

// HasFileEnding reports whether the path of a normalised URL ends in the name of a file.
func HasFileEnding(url []byte) bool {
	_, _, path := weburl.Split(url)
	return IsFileName(path[bytes.LastIndexByte(path, '/')+1:])
}

// LooksLikeFile reports whether a normalised URL seems to lead to a document, a picture, a sound or a film.
// Beside those with the ending of one, it knows signed links, buckets, ids, and programs that hand files out.
func LooksLikeFile(url []byte) bool {
	host, _, path := weburl.Split(url)
	_, query, _ := bytes.Cut(url, []byte("?"))
	switch name := path[bytes.LastIndexByte(path, '/')+1:]; {
	case IsFileName(name):
		return true
	case isAmong(endingOf(name), pageEndings), bytes.Contains(name, []byte("sitemap")):
		return false
	case len(name) > 0 && isFileHost(host), queryNamesFile(query), endsInID(path), len(query) > 0 && isFileProgram(name):
		return true
	}
	if len(query) == 0 && bytes.Count(bytes.TrimSuffix(path, []byte("/")), []byte("/")) < 2 { // A site's /download is a page about its downloads.
		return false
	}
	for segment := range bytes.SplitSeq(path, []byte("/")) {
		if stem, _, _ := bytes.Cut(segment, []byte(".")); IsFileName(segment) || isAmong(stem, fileWords) {
			return true
		}
	}
	return false
}

// isFileProgram knows ASP.NET's handlers, which draw no pages, and names such as mgConvert2PDF.aspx or download_file.php.
func isFileProgram(name []byte) bool {
	name = bytes.ToLower(name)
	return bytes.HasSuffix(name, []byte(".ashx")) || bytes.Contains(name, []byte("download")) || bytes.Contains(name, []byte("pdf"))
}

// endsInID reports whether the last part of a path is a UUID or a digest. Stores name files so, where pages have names for people to read.
func endsInID(path []byte) bool {
	path = bytes.TrimSuffix(path, []byte("/"))
	name := path[bytes.LastIndexByte(path, '/')+1:]
	return len(name) >= 24 && len(bytes.TrimLeft(name, "0123456789abcdefABCDEF-")) == 0
}

func isFileHost(host []byte) bool {
	label, _, _ := bytes.Cut(host, []byte("."))
	label, _, _ = bytes.Cut(label, []byte("-"))
	if isAmong(bytes.TrimRight(label, "0123456789"), fileHosts) || isAmong(label, fileHosts) {
		return true
	}
	for domain := range strings.SplitSeq(bucketDomains, " ") {
		if at := len(host) - len(domain); at >= 0 && string(host[at:]) == domain && (at == 0 || host[at-1] == '.') {
			return true
		}
	}
	return false
}

func queryNamesFile(query []byte) bool {
	for parameter := range bytes.SplitSeq(query, []byte("&")) {
		switch name, value, _ := bytes.Cut(parameter, []byte("=")); {
		case len(value) > 4 && bytes.EqualFold(value[:4], []byte("http")): // A button for sharing hands a URL to a page.
		case IsFileName(bytes.TrimSuffix(value, []byte("%22"))),
			isAmong(name, " download dl wpdmdl response-content-disposition x-amz-signature x-goog-signature signature sig md5 hdnts __token__ "),
			isAmong(name, " format fm type export output alt action ") && (isAmong(value, fileEndings) || isAmong(value, " download media ")):
			return true
		}
	}
	return false
}

// LabelNamesFile reports whether the text of a link, such as "Minutes (PDF, 2 MB)" or "minutes.docx", says that it leads to a file.
func LabelNamesFile(label []byte) bool {
	for start, end := 0, 0; start < len(label); start = end + 1 {
		end = start
		for end < len(label) && !isGap(label[end]) {
			end++
		}
		if word := label[start:end]; bytes.IndexByte(word, '.') >= 0 && IsFileName(word) || isFormat(word) {
			return true
		}
	}
	return false
}

func isGap(c byte) bool {
	return c <= ' ' || c == '(' || c == ')' || c == '[' || c == ']' || c == ',' || c == ':'
}

// isFormat reports whether a word of a label says by itself that the link leads to a file.
func isFormat(word []byte) bool {
	var buffer [len("download")]byte
	if len(word) > len(buffer) {
		return false
	}
	switch string(appendLower(buffer[:0], word)) {
	case "pdf", "docx", "xlsx", "pptx", "csv", "epub", "mp3", "mp4", "download":
		return true
	}
	return false
}
