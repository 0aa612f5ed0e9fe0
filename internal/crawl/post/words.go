package post

import (
	"strings"
	"unicode"
)

// A sense is what a word may mean. A word can have several.
type sense uint16

// The senses of the words of a command: a segment of a path, or the value of a field such as action.
const (
	reads        sense = 1 << iota
	readsIfFirst       // later it is a noun, as in reading_list
	searches           // it reads, and so does all that lies below it in a path
	content            // that readers can ask for, but not make
	filler             // it adds nothing to the word before it
	joins              // a second verb may follow it
	changes
	acts // it changes something, unless it is what a call reads, as in getVote
)

// The senses of a field's whole name.
const (
	commandField sense = acts << (1 + iota)
	pageField          // if its value is a number
	startField         // likewise, beside a sizeField
	sizeField
	cursorField
	searchField
	writtenField // by a reader
	sentField    // no call needs it to read
)

func (s sense) has(any sense) bool { return s&any != 0 }

// vocabulary is in lower case. Programmers mostly name things in English, whatever their site's language. It never changes.
var vocabulary = func() map[string]sense {
	words := map[string]sense{}
	for s, list := range map[sense]string{
		reads: `get load fetch find lookup browse retrieve filter more readmore paginate pagination pager infinite suggest suggestions
			autocomplete typeahead mget laden mehr charger obtenir cargar obtener listar carregar obter carica hamta hent pobierz`,
		readsIfFirst: "list liste lista listado elenco show render",
		searches: `search msearch multisearch query queries suche suchen recherche rechercher chercher buscar busca busqueda búsqueda buscador pesquisa pesquisar
			cerca ricerca zoek zoeken sok sök søk søg haku szukaj hledat kereses arama poisk поиск 検索 搜索 검색`,
		content: `story stories article articles posts news headlines teasers feed timeline listing listings results related items recommendations latest popular trending
			front frontpage home homepage section sections category categories gallery slides videos episodes products catalog liveblog entries updates
			scores standings fixtures weather forecast menu navigation artikel nachrichten meldungen ergebnisse actualites resultats noticias articulos
			resultados notizie articoli risultati nieuws artikelen nyheter wiadomosci wyniki`,
		filler: "list page data detail details by id ids slug json php aspx ashx asmx jsp all ajax api top live new next author authors comments content tag tags topic topics",
		joins:  "and then",
		changes: `mutation mutate create add insert set put save saved write update upsert edit modify change patch delete del remove destroy drop purge clear reset
			submit send upload publish import toggle mark bump increment increase decrement register signup signin login logout signout subscribe unsubscribe
			unlike unfollow upvote downvote cast cancel confirm approve reject accept dismiss buy purchase checkout pay donate enable disable revoke
			speichern senden loeschen löschen aendern erstellen abstimmen anmelden abmelden bestellen abonnieren enregistrer envoyer supprimer modifier ajouter
			creer voter guardar enviar eliminar borrar crear agregar votar actualizar salvar apagar excluir adicionar salva invia elimina aggiungi vota
			opslaan verwijderen toevoegen stemmen spara radera zapisz usun dodaj`,
		acts: `vote like dislike follow favorite favourite bookmark react rate share flag report reply join track tracking log record count counter hit ping beacon
			collect analytics telemetry metrics impression click clicks seen consent cart basket sign view views viewed pageview postviews progress alert alerts history
			likes bookmarks favorites favourites wishlist carts bag orders newsletter hits visits warenkorb panier carrito carrinho carrello koszyk kosik zaehler compteur contador licznik`,
		commandField: "action act method op operation operationname cmd command task do func function fn procedure intent eventtarget aktion accion",
		pageField:    "page paged pageno pagenum pagenumber pageindex currentpage nextpage pagesize perpage postsperpage hitsperpage offset skip seite pagina strona sida",
		startField:   "from start first after",
		sizeField:    "size limit count rows length take",
		cursorField:  "cursor nextcursor endcursor pagetoken nextpagetoken continuation searchafter",
		searchField:  "q search searchterm searchtext keyword keywords",
		writtenField: "message comment body text title choice option optionid answer answerid rating amount quantity qty kommentar commentaire comentario nachricht mensaje",
		sentField:    "email mail password passwd pwd phone vote like liked reaction card event eventname events refreshtoken granttype",
	} {
		for word := range strings.FieldsSeq(list) {
			words[word] |= s
		}
	}
	return words
}()

// wordsOf divides a name such as get_latestNews into words in lower case.
func wordsOf(name string) []string {
	var spaced strings.Builder
	letters := []rune(name)
	for i, r := range letters {
		if i > 0 && unicode.IsUpper(r) && (unicode.IsLower(letters[i-1]) || i+1 < len(letters) && unicode.IsLower(letters[i+1])) {
			spaced.WriteByte(' ')
		}
		spaced.WriteRune(unicode.ToLower(r))
	}
	return strings.FieldsFunc(spaced.String(), func(r rune) bool { return !unicode.IsLetter(r) })
}

// senseOf looks up a whole name, without the marks between its words.
func senseOf(name string) sense { return vocabulary[strings.Join(wordsOf(name), "")] }

// senseOfWord also knows verbs that read with their objects run on, as in loadmoreposts.
func senseOfWord(word string) sense {
	if s, known := vocabulary[word]; known || len(word) > 32 {
		return s
	}
	for _, verb := range []string{"get", "load", "fetch", "list", "search", "show", "more"} {
		if object, ok := strings.CutPrefix(word, verb); ok && senseOfWord(object).has(reads|searches|content|filler) {
			return reads
		}
	}
	return 0
}
