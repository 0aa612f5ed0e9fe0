package capture

import (
	"slices"
	"strings"
)

// maxNoticeBytes is more than the title of any notice, with the name of its site.
const maxNoticeBytes = 120

var (
	notices = []string{
		"404", "404 error", "error 404", "404 not found", "404 page not found", "not found", "page not found", "article not found", "file not found",
		"page not available", "page unavailable", "error", "an error occurred", "something went wrong", "access denied", "forbidden",
		"sign in", "log in", "login", "please sign in", "please log in", "sign in to continue", "log in to continue", "login required", "subscribe to continue",
		"maintenance", "under maintenance", "down for maintenance", "under construction", "coming soon", "service unavailable", "temporarily unavailable",
		"domain for sale", "this domain is for sale", "account suspended",
		"seite nicht gefunden", "anmelden", "page introuvable", "page non trouvée", "connexion", "página no encontrada", "iniciar sesión", "pagina non trovata",
	}
)

// isNotice reports whether a part of a title is what sites show in place of a page. A wrong yes costs a few requests, and no capture.
func isNotice(title string) bool {
	if len(title) > maxNoticeBytes {
		return false
	}
	for parts := range strings.SplitSeq(strings.ToLower(title), " - ") {
		for part := range strings.FieldsFuncSeq(parts, func(r rune) bool { return strings.ContainsRune("|:·–—»!.,()", r) }) {
			if slices.Contains(notices, strings.TrimSpace(part)) {
				return true
			}
		}
	}
	return false
}
