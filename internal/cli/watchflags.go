package cli

import (
	"slices"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
)

// watchFlags change which text of a collection's pages counts as a change.
type watchFlags struct {
	within           *string
	ignore, unignore []string
}

func (f *watchFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.Var(optionalString(&f.within), "within", "only the text within this CSS `selector`, such as main, counts as a change; '' for all")
	flags.StringArrayVar(&f.ignore, "ignore", nil, "a line of text that matches this RE2 `pattern` is no change (repeatable)")
	flags.Func("ignore-line", "nor is this `line`, whatever its numbers, such as 'Updated at 12:30' (repeatable)", func(line string) error {
		f.ignore = append(f.ignore, api.IgnoreLike(line))
		return nil
	})
}

func (f *watchFlags) areGiven() bool { return f.within != nil || len(f.ignore)+len(f.unignore) > 0 }

// applyTo returns what a watch becomes if the flags apply to some sites, or without any to all. It returns nil if no flag is given.
func (f *watchFlags) applyTo(watch api.Watch, sites []string) (*api.Watch, error) {
	if !f.areGiven() {
		return nil, nil
	} else if len(sites) == 0 {
		return &watch, f.change(&watch.Within, &watch.Ignore)
	}
	watch.Sites = slices.Clone(watch.Sites)
	for _, site := range sites {
		i := slices.IndexFunc(watch.Sites, func(s api.SiteWatch) bool { return s.Site == site && s.Match == "" })
		if i < 0 { // A single page's rule outlives its site, and can then be changed only here.
			i = slices.IndexFunc(watch.Sites, func(s api.SiteWatch) bool { return s.Site == site })
		}
		if i < 0 {
			i, watch.Sites = len(watch.Sites), append(watch.Sites, api.SiteWatch{Site: site})
		}
		s := &watch.Sites[i]
		if err := f.change(&s.Within, &s.Ignore); err != nil {
			return nil, err
		} else if s.Within == "" && len(s.Ignore) == 0 {
			watch.Sites = slices.Delete(watch.Sites, i, i+1)
		}
	}
	return &watch, nil
}

func (f *watchFlags) change(within *string, ignore *[]string) error {
	if f.within != nil {
		*within = *f.within
	}
	_, all, err := withPatterns(*ignore, f.ignore, f.unignore)
	if err != nil {
		return usageError("--unignore: the collection %w there; 'fairshare collection show' lists its patterns", err)
	} else if len(f.ignore)+len(f.unignore) > 0 {
		*ignore = all
	}
	return nil
}
