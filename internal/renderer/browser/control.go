package browser

// A description is what controls.js says of something that a reader could click.
type description struct {
	Number      int    // in its frame, until that is loaded again
	Key, Family string // The first is the same whenever the page draws it. Those of a row of tabs, or of a list's items, share the second.
	Label       string
	Names       string // of its element, such as classes
	Around      string // the names of the elements that it lies in
	Notice      string // the text of the box that it lies in
	Link        string
	Script      string // that a link runs in place of an address
	Fills       bool   // It submits a form that has fields to fill in.
	IsField     bool   // It is a box to tick in a form for a message, such as "Remember my name".
	Nofollow    bool
	Peers       int  // the members of its family nearby, with itself
	Scale       bool // It is a number among peers that do not show which of them is the present page.
	Opens       bool // Its role is to show a part of the page.
	Unfolds     bool // It opens a menu of the site, whose links are in the page already.
	Selects     bool // It is an option of a menu.
	BesideMenu  bool // It is a button that may send the choice of a menu.
	Pictured    bool // It is a picture, or lies in a player.
	Overlaid    bool // It lies over the page.
	Answers     bool // It and its peers stand beside a question.
}

// A purpose is what a control seems to be for, before it is clicked.
type purpose uint8

const (
	unknown purpose = iota
	showsContent
	changesSite
)

// A rank orders controls. Those that may take others off the page come late.
type rank uint8

const (
	rankAssent rank = iota
	rankConsent
	rankOnward
	rankContent
	rankUnknown
	rankRetreat
	rankLink
	rankChange
)

func (d description) isTab() bool { return d.Opens && d.Peers > 1 }

func (d description) judge() (purpose, rank) {
	label, names, around := labelWords.senseOf(d.Label), codeWords.senseOf(d.Names), codeWords.senseOf(d.Around)
	if d.Selects || len(words(d.Label)) > 5 || d.Link != "" && len([]rune(d.Label)) > 20 { // It is a name or a headline, which may have any word.
		label = 0
	}
	own := label | names
	asksConsent := (names | around).has(privacy) || (labelWords.senseOf(d.Notice)|codeWords.senseOf(d.Notice)).has(privacy) && (d.Overlaid || own.has(assent))
	switch {
	case d.Link != "" && names.has(change):
		return changesSite, rankChange
	case asksConsent && label.has(assent) && !label.has(retreat): // Its code may well speak of going back.
		return showsContent, rankAssent
	case d.Link != "" && !d.Opens && !own.has(onward):
		if d.Pictured || (names | around).has(content) {
			return showsContent, rankLink
		}
		return unknown, rankLink
	case asksConsent && own.has(assent) && !own.has(retreat):
		return showsContent, rankAssent
	case asksConsent && !own.has(retreat):
		return showsContent, rankConsent
	case !d.isTab() && (own.has(change) || d.Answers && !d.Overlaid && !d.Selects && !(names|around).has(content|onward) && !label.has(content)):
		return changesSite, rankChange
	case own.has(retreat):
		return unknown, rankRetreat
	case around.has(change) && !d.Opens:
		return unknown, rankUnknown
	case own.has(onward):
		return showsContent, rankOnward
	case d.Opens || d.Selects || d.Pictured || label.has(content): // A name may be only that of the part in which it lies.
		return showsContent, rankContent
	}
	return unknown, rankUnknown
}
