// Package urlwords reads from the words in a URL what no response could show in time: that
// a link signs out or changes something, or that it leads to one member's folder on a platform.
package urlwords

import "strings"

// A sense is what a name in a URL may mean. A name can have several.
type sense uint16

const (
	signsOut    sense = 1 << iota
	leaves            // it signs out at some sites, and is an ordinary word at more
	fillsBasket       // or empties one
	changes           // a record
	noun              // it may also name one
	documented        // it is also a function that manuals have a page on
	adds              // it changes something only beside a basket
	basket
	commands // a parameter whose value says what to do
	selects  // a parameter whose value says what to show
	program  // the extension of a file that a server runs
	account  // a folder of the pages by which one signs in and out
	articles // a folder of pages that are named by their subjects
	members  // a platform's folder of its members' folders
	entrance // a folder in which a whole site begins
)

func (s sense) has(any sense) bool { return s&any != 0 }

// vocabulary has names in lower case, without the marks between their words. It never changes.
var vocabulary = func() map[string]sense {
	names := map[string]sense{}
	// add enters each name that takes one word from each list, in which a dash stands for no word.
	add := func(s sense, lists ...string) {
		joined := []string{""}
		for _, list := range lists {
			var longer []string
			for word := range strings.FieldsSeq(list) {
				for _, start := range joined {
					longer = append(longer, start+strings.Trim(word, "-"))
				}
			}
			joined = longer
		}
		for _, name := range joined {
			names[name] |= s
		}
	}
	add(signsOut, "- do user users account member customer auth session sso wp my specialuser", "logout logoff signout signoff logmeout signmeout", "- user action now all")
	add(signsOut, `endsession closesession destroysession killsession sessionend sessiondestroy
		abmelden ausloggen deconnexion déconnexion deconnecter déconnecter sedeconnecter sedéconnecter medeconnecter medéconnecter
		cerrarsesion cerrarsesión desconectar desconectarse desconexion desconexión salir tancarsessio tancalasessió
		sair terminarsessao terminarsessão encerrarsessao encerrarsessão deslogar esci disconnetti disconnettersi
		uitloggen afmelden loguit loggaut loggut logud logaf kirjauduulos uloskirjautuminen útskrá
		wyloguj wylogujsie wylogujsię wylogowanie odhlasit odhlásit odhlasitse odhlásitse odhlaseni odhlášení odhlásiť odjava
		kijelentkezes kijelentkezés kilepes kilépés deconectare atsijungti logivalja logivälja cikis çıkış cikisyap çıkışyap oturumukapat
		allgofnodi keluar dangxuat đăngxuất αποσύνδεση выход выйти vyhod vykhod вихід вийти изход одјава
		ログアウト サインアウト 退出 退出登录 登出 注销 로그아웃 خروج تسجيلالخروج התנתק התנתקות ออกจากระบบ लॉगआउट`)
	add(leaves, "exit quit leave bye disconnect abmeldung quitter sortir uscita")

	const baskets = "cart basket bag trolley shoppingcart wishlist watchlist compare favorites favourites"
	add(fillsBasket, "add addto add2 additemto addproductto remove removefrom deletefrom empty clear update", baskets)
	add(fillsBasket, baskets, "add remove delete clear")
	add(fillsBasket|documented, "removeitem")
	add(fillsBasket, "in inden", "warenkorb einkaufswagen merkzettel", "- legen")
	add(fillsBasket, "ajouter ajout", "- au", "panier")
	add(fillsBasket, "agregar anadir añadir", "- al ala", "carrito carro cesta")
	add(fillsBasket, `aggiungialcarrello adicionaraocarrinho inwinkelwagen toevoegenaanwinkelwagen dodajdokoszyka dokoszyka
		dokosiku pridatdokosiku laggivarukorg sepeteekle`)
	add(basket, baskets+" warenkorb panier carrito cesta carrello carrinho winkelwagen koszyk kosik varukorg sepet korzina")
	add(adds, "add additem addproduct buy change update clear empty hinzufuegen hinzufügen ajouter agregar anadir añadir aggiungi adicionar toevoegen dodaj")
	add(changes, "delete remove del", "- item post comment user account file entry message topic")
	add(changes, `destroy trash vote upvote downvote like unlike dislike follow unfollow subscribe unsubscribe unwatch markread markasread approve
		loeschen löschen entfernen abbestellen abstimmen supprimer effacer desabonner désabonner voter eliminar borrar votar
		elimina cancella rimuovi excluir apagar remover verwijder verwijderen radera slet slett poista usun usuń smazat удалить`)

	add(noun, "vote voter")

	add(commands, "action act a do op cmd command task mode func function fuseaction method event aktion accion acao azione actie akcja")
	add(selects, "page p view route r q controller module start offset")
	add(program, "php asp aspx ashx jsp jspa do action cgi pl py cfm xhtml")
	add(account, "user users account accounts myaccount member members customer profile auth oauth sso saml cas session sessions login admin site indexphp konto compte cuenta conta")
	add(articles, `wiki blog blogs news article articles story stories post posts tag tags category categories topic topics help faq support kb
		doc docs documentation manual man reference guide guides howto tutorial tutorials glossary dictionary word words define search
		book books film films review reviews essay essays poem poems song songs artikel hilfe aide ayuda noticias actualites`)

	add(members, "site sites view user users u member members people page pages group groups channel c company in org orgs club clubs home homes homepages blog blogs")
	add(entrance, `home homepage index default main start startseite welcome accueil inicio portal web www site cms wp wordpress drupal joomla
		wiki public html content pages landing login signin app new`)
	return names
}()
