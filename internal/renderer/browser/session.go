package browser

import (
	"encoding/json"
	"fmt"
)

// sessionScript gives a document what scripts may see of the crawl's session, unless an earlier one of the render has
// set that. It returns "" if there is nothing. Cookies lose their time limits, since the page's clock is not the browser's.
func (p Page) sessionScript() string {
	shown := p.Session.ForPages(p.Texts...)
	if len(shown.Cookies)+len(shown.Origins) == 0 {
		return ""
	}
	encoded, _ := json.Marshal(shown) // It came as JSON.
	return fmt.Sprintf(`(({ cookies, origins }) => { try {
		const names = document.cookie.split("; ").map((pair) => pair.split("=")[0]);
		for (const { name, value, domain, path, secure, sameSite } of cookies ?? []) {
			const wide = domain.startsWith(".");
			if (names.includes(name) || !(wide ? ("." + location.hostname).endsWith(domain) : location.hostname === domain)) continue;
			document.cookie = [name + "=" + value, "path=" + path, wide && "domain=" + domain, secure && "secure", secure && sameSite && "samesite=none"].filter(Boolean).join("; ");
		}
		for (const { name, value } of origins?.find(({ origin }) => origin === location.origin)?.localStorage ?? []) {
			if (localStorage.getItem(name) === null) localStorage.setItem(name, value);
		}
	} catch { /* A sandboxed frame has neither. */ } })(%s);`, encoded)
}
