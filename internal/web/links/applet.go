package links

import (
	"bytes"
	"slices"
	"strings"
)

// applet notes an applet, object or embed element that names Java's code.
func (s *htmlScanner) applet(t *tag) {
	if t.archive.present() || t.code.present() || hasPrefixFold(t.classID.in(s.text), "java:") {
		s.add(t.all, appletTag)
	}
}

// findInApplet reports an applet's archives and its first class, which lie under its codebase (HTML 4.01, 13.3 and 13.4).
func (f *Finder) findInApplet(attributes span) {
	var t tag
	s := htmlScanner{text: f.scanner.text}
	s.attributes(int(attributes.start), &t)
	value := func(at span) string { return strings.TrimSpace(string(f.attribute(f.reference(at)))) }
	if codebase := value(t.codebase); codebase != "" && !hasPrefixFold(t.classID.in(s.text), "clsid:") { // For ActiveX it is the plug-in's installer.
		f.startBase([]byte(strings.TrimSuffix(codebase, "/") + "/"))
		defer f.endBase()
	}
	for archive := range bytes.FieldsFuncSeq([]byte(value(t.archive)), func(r rune) bool { return r == ',' || r <= ' ' }) {
		f.reportEmbed(archive)
	}
	class := value(t.code)
	if id := value(t.classID); hasPrefixFold([]byte(id), "java:") {
		class = id[len("java:"):]
	}
	if strings.HasSuffix(class, ".ser") {
		f.reportEmbed([]byte(class))
	} else if class != "" {
		path := strings.ReplaceAll(strings.TrimSuffix(strings.TrimLeft(class, "./"), ".class"), ".", "/")
		f.reportEmbed(slices.Concat([]byte(path), []byte(".class")))
	}
}
