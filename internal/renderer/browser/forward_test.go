package browser

import "testing"

func TestOnlyAPageWhoseScriptsLackNothingForwards(t *testing.T) {
	t.Parallel()
	b := start(t, Config{})
	for script, misled := range map[string]bool{
		`location.replace('/' + 'new')`: false,
		`onload = () => { location = '/new'; setTimeout(() => get('/absent').catch(() => location = '/sorry'), 500) }`: false,
		`</script><script src=/dead.js></script><script>setTimeout(() => location = '/new', 3000)`:                     false,
		`get('/absent').catch(() => location = '/new')`:                                                                true,
		`fetch('/dead.js').then(r => r.ok || (location = '/new'))`:                                                     true,
		`fetch('/save', {method: 'POST'}).then(r => r.json()).catch(() => location = '/new')`:                          true,
	} {
		s := scripted(script)
		s.live[home+"dead.js"], s.saved[home+"dead.js"] = "HTTP/1.1 404 Not Found\r\n\r\n", true
		got, err := b.Render(t.Context(), Page{URL: home, Captured: captured}, s)
		if err != nil || got.Forward != home+"new" || got.Misled != misled {
			t.Errorf("%s forwards to %q, misled=%t: %v", script, got.Forward, got.Misled, err)
		}
	}
}
