package client_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
)

func TestADownloadKeepsToTheEditionThatIsBeingPreparedWhileThatCanBeMade(t *testing.T) {
	var asked []string
	c := behind(func(_ int64, r *http.Request) (*http.Response, error) {
		if !strings.HasSuffix(r.URL.Path, "/wacz") {
			return answer(200, `{}`)
		}
		switch asked = append(asked, r.URL.Query().Get("as_of")); len(asked) {
		case 1, 2:
			return answer(202, `{"as_of": "first"}`)
		case 3:
			return answer(409, `{"status": 409, "detail": "changed", "type": "`+api.ProblemChanged+`"}`)
		case 4:
			return answer(202, `{"as_of": "second"}`)
		}
		return answer(409, `{"status": 409, "detail": "too many embeds"}`)
	})
	download := client.CollectionWACZ("news", api.Selection{})
	download.To = new(strings.Builder)
	if _, err := c.Download(t.Context(), download); client.StatusOf(err) != 409 || !slices.Equal(asked, []string{"", "first", "first", "", "second"}) {
		t.Errorf("it asked for %q: %v", asked, err)
	}
}
