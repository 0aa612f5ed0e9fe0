package crawl

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// Import says where the files of a crawl come from that imports archives, in place of fetching pages. Its only seed names the file or the list.
type Import struct {
	From  string   `json:"from" enum:"upload,wasapi"`
	Part  int      `json:"part,omitzero" doc:"From 1, if several imports share a list."`
	Parts int      `json:"parts,omitzero"`
	After []string `json:"after,omitempty" doc:"The collection's earlier imports of the same list, whose files this one passes over."`
}

// The values of Import.From.
const FromUpload, FromWASAPI = "upload", "wasapi"

// MaxListImports is how many imports of lists a tenant may have that have not ended, and so how many connections they make.
const MaxListImports = 8

// IsImport reports whether the crawl is an import.
func (s *Spec) IsImport() bool { return s.Import.From != "" }

// IsSignedIn reports whether the crawl's captures may show what only its user should see. An import's password is only for getting its files.
// Formats before 8 left passwords in the seeds.
func (s *Spec) IsSignedIn() bool {
	return (s.HasSecrets() || slices.ContainsFunc(s.Seeds, HasPassword)) && !s.IsImport()
}

// Takes reports whether a file of the list belongs to this part. That depends only on its name, since each part reads the list at another time.
func (i Import) Takes(filename string) bool {
	digest := sha256.Sum256([]byte(filename))
	return i.Parts <= 1 || int(binary.BigEndian.Uint16(digest[:]))%i.Parts == i.Part-1
}

// Overlaps reports whether two imports of one list may take the same file.
func (i Import) Overlaps(other Import) bool {
	return i.Parts != other.Parts || i.Part == other.Part
}
