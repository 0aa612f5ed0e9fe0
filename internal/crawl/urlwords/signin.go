package urlwords

import "regexp"

var signsIn = regexp.MustCompile(`(?i)^https?://((login|signin|sso)\.[^?]*|[^?]*/(wp-)?(log[-_]?[io]n|sign[-_]?in|authorize|sessions?/new|anmelden|einloggen|connexion|se-connecter|` +
	`iniciar-?sesion|entrar|accedi|inloggen|logga-?in|logg-?inn|log-?ind|kirjaudu|zaloguj|logowanie|prihlaseni|giris)(\.\w+|/)?)(\?|$)`)

// SignsIn reports whether a normalised URL is that of a form for signing in.
func SignsIn(url []byte) bool { return signsIn.Match(url) }
