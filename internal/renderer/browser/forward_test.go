package browser

import "testing"

func TestOnlyAPageWhoseScriptsLackNothingForwards(t *testing.T) {
	t.Parallel()
	b := start(t, Config{})
	for script, want := range map[string]string{
		`location.replace('/' + 'new')`:                                                         home + "new",
		`fetch('/absent').then(r => r.json()).catch(() => location = '/sorry')`:                 "",
		`fetch('/save', {method: 'POST'}).then(r => r.json()).catch(() => location = '/sorry')`: "",
	} {
		got, err := b.Render(t.Context(), Page{URL: home, Captured: captured}, scripted(script))
		if err != nil || got.Forward != want {
			t.Errorf("%s forwards to %q: %v", script, got.Forward, err)
		}
	}
}
