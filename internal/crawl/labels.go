package crawl

import (
	"fmt"
	"slices"
	"strings"
)

// Labels are the parts of a Spec that only describe its crawl, and so can be changed after that has ended.
type Labels struct {
	Name       string   `json:"name"`
	Collection string   `json:"collection,omitzero"`
	Metadata   Metadata `json:"metadata,omitempty"`
}

// Labels returns the spec's.
func (s *Spec) Labels() Labels { return Labels{s.Name, s.Collection, s.Metadata} }

// SetLabels replaces them.
func (s *Spec) SetLabels(l Labels) {
	s.Name, s.Collection, s.Metadata = l.Name, l.Collection, l.Metadata
}

// Metadata has a text, or a list of texts, for some of Dublin Core's elements. Each stays in the form in which JSON gave it.
type Metadata map[string]any

const (
	dublinCore = "contributor coverage creator date description format identifier language publisher relation rights source subject title type"
	// maxMetadataBytes is small, since the ledger keeps metadata in memory.
	maxMetadataBytes = 16 << 10
)

// DublinCore returns the names of the elements, sorted.
func DublinCore() []string { return strings.Fields(dublinCore) }

// Texts returns the values of an element, and whether all are texts.
func (m Metadata) Texts(element string) (texts []string, ok bool) {
	switch value := m[element].(type) {
	case string:
		return []string{value}, true
	case []string:
		return value, true
	case []any:
		for _, item := range value {
			if text, ok := item.(string); ok {
				texts = append(texts, text)
			}
		}
		return texts, len(texts) == len(value)
	}
	return nil, false
}

// Check says what is wrong with metadata that a user has sent.
func (m Metadata) Check() error {
	size := 0
	for element := range m {
		if known := DublinCore(); !slices.Contains(known, element) {
			return fmt.Errorf("%.40q is none of Dublin Core's elements: %s", element, strings.Join(known, ", "))
		}
		texts, ok := m.Texts(element)
		if !ok {
			return fmt.Errorf("%s must be a text, or a list of texts", element)
		}
		for _, text := range texts {
			size += len(text) + len(`"",`)
		}
	}
	if size > maxMetadataBytes {
		return fmt.Errorf("its texts may have %d KiB together", maxMetadataBytes>>10)
	}
	return nil
}
