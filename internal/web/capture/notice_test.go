package capture

import "testing"

func TestOnlyAWholePartOfATitleMakesANotice(t *testing.T) {
	for title, want := range map[string]bool{
		"404": true, "Page Not Found | The Gazette": true, "Gazette - Sign in": true, "Oops! Something went wrong.": true, "Page non trouvée – Le Journal": true,
		"": false, "Missing hiker not found": false, "Route 404 closed": false, "Sign-in sheets go digital": false, "Road maintenance | The Gazette": false,
	} {
		if isNotice(title) != want {
			t.Errorf("%q is a notice: %v", title, !want)
		}
	}
}
