package urlwords

import "testing"

func TestALabelChoosesIfItOnlyNamesALanguageOrACurrency(t *testing.T) {
	for label, want := range map[string]bool{
		"Cymraeg": true, "Welsh": true, "DE": true, "English (UK)": true, "En español": true, "Русский": true, "日本語": true, "हिन्दी": true, "€ EUR": true, "🇫🇷 Français": true,
		"Mobile site": true, "€": true, "$5": false, "Mobile libraries": false,
		"": false, "Next": false, "English Heritage": false, "All": false, "No. 5": false, "Read": false, "2": false, "\xff": false,
	} {
		if LabelChooses([]byte(label)) != want {
			t.Errorf("%q chooses: %t", label, !want)
		}
	}
}
