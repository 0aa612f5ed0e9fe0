package browser

// Words are one hint among others of what a control does: the names that programmers give to elements and URLs,
// which are much the same in all countries, and labels. A control whose words are all unknown is judged by what it does.

import (
	"strings"
	"unicode"

	"github.com/harborlight/fairshare/internal/web/consent"
)

// A sense is what some words hint at.
type sense uint16

const (
	onward  sense = 1 << iota // more of the same
	content                   // a part of the page
	change                    // at the site
	privacy                   // a notice that asks for consent
	assent
	retreat // closing, or going back
	zoom
	paging     // a parameter that names a part of a list
	command    // a parameter whose value says what to do
	forScripts // a URL that no visitor is meant to open
)

func (s sense) has(any sense) bool { return s&any != 0 }

// A vocabulary has words in lower case. A dash joins two words. It never changes.
type vocabulary struct {
	words       map[string]sense
	runTogether map[string]sense // those of scripts that have no spaces
}

func newVocabulary(lists map[sense]string) vocabulary {
	v := vocabulary{map[string]sense{}, map[string]sense{}}
	for s, list := range lists {
		for word := range strings.FieldsSeq(list) {
			if unicode.In([]rune(word)[0], unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul, unicode.Thai, unicode.S, unicode.P) {
				v.runTogether[word] |= s
			} else {
				v.words[word] |= s
			}
		}
	}
	return v
}

func (v vocabulary) senseOf(text string) (s sense) {
	last := ""
	for _, word := range words(text) {
		s, last = s|v.words[word]|v.words[last+"-"+word], word
	}
	for word, its := range v.runTogether {
		if strings.Contains(text, word) {
			s |= its
		}
	}
	return s
}

// words splits a text at all but letters, within camelCase, and where Latin letters meet others.
func words(text string) []string {
	var spaced strings.Builder
	last := ' '
	for _, r := range text {
		if unicode.IsUpper(r) && unicode.IsLower(last) || unicode.Is(unicode.Latin, min(r, last)) && unicode.Is(unicode.Lo, max(r, last)) {
			spaced.WriteByte(' ')
		}
		spaced.WriteRune(unicode.ToLower(r))
		last = r
	}
	return strings.FieldsFunc(spaced.String(), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsMark(r) })
}

var codeWords = newVocabulary(map[sense]string{
	onward: "more loadmore showmore next older",
	content: `tab tabs pager pagination paging accordion collapse expand gallery lightbox carousel slider slideshow swiper thumbnail
		play player comments replies filter filters`,
	change: `vote upvote downvote voting ballot like unlike dislike clap applaud kudos thumb-up thumbs-up thumb-down thumbs-down reaction rate recommend favorite favourite fav bookmark
		follow unfollow subscribe unsubscribe signup register rsvp cart basket wishlist buy checkout donate reserve
		add save delete remove destroy flag abuse submit send increment logout signout log-out sign-out`,
	privacy:    "cookie cookies consent cookieconsent gdpr cmp privacy onetrust didomi usercentrics",
	assent:     "accept agree allow",
	retreat:    "close dismiss prev previous back reject decline deny",
	paging:     "page paged pg offset start skip after before cursor since limit seite pagina strona stranka sida side sivu oldal sayfa halaman",
	zoom:       "zoom",
	forScripts: "api ajax xhr rpc json data fragment fragments partial partials template templates widget widgets",
	command:    "action act a do op cmd command task mode func method event e type",
})

var labelWords = newVocabulary(map[sense]string{
	onward: `more next older mehr weitere weiter nächste nächstes ältere plus suivant suivante suite más siguiente mais próximo próxima seguinte
		altri altre successivo successiva avanti meer volgende fler flere mer nästa neste næste äldre eldre ældre oudere starsze starší vanhemmat régebbi lisää seuraava więcej następna dalej další více több
		következő daha sonraki ещё еще далее больше більше далі περισσότερα المزيد التالي עוד הבא بیشتر lainnya selanjutnya thêm
		もっと さらに 次 続き 更多 下一 더보기 다음 เพิ่มเติม › » → ❯ > ⟩`,
	content: `comments replies play kommentare abspielen commentaires comentarios reproducir comentários commenti riproduci reacties kommentarer
		show read view listen watch anzeigen ansehen lesen weiterlesen anhören antworten afficher voir lire écouter réponses mostrar ver leer leyendo escuchar
		respuestas ler ouvir respostas mostra leggi ascolta risposte toon bekijk lees visa läs vis näytä lue pokaż czytaj zobrazit mutasd göster показать читать
		показати εμφάνιση عرض הצג tampilkan xem 表示 全文 コメント 查看 展开 显示 评论 보기 댓글
		komentarze yorumlar комментарии التعليقات 再生 播放 재생 ▶ ► ⏵`,
	change: `like vote upvote recommend follow subscribe unsubscribe save bookmark buy add-to delete remove send submit donate sign-out log-out logout
		gefällt abstimmen empfehlen folgen abonnieren merken speichern kaufen warenkorb löschen melden senden abmelden spenden
		j-aime voter recommander suivre abonner enregistrer acheter panier supprimer signaler envoyer déconnexion
		me-gusta votar recomendar suscribirse suscríbete guardar comprar carrito eliminar borrar denunciar enviar
		curtir gosto salvar assinar carrinho excluir mi-piace vota segui iscriviti salva acquista carrello elimina segnala invia
		tykkää äänestä tallenna tilaa poista tetszik szavazok szavazás mentés törlés líbí hlasovat uložit smazat liker synes-godt lagre îmi-place votează suka thích
		vind-ik stem volgen opslaan verwijderen gilla rösta följ spara lubię głosuj zagłosuj obserwuj zapisz usuń beğen oy-ver kaydet
		нравится голосовать проголосовать подписаться сохранить купить удалить пожаловаться подобається أعجبني إعجاب تصويت اشترك حذف
		いいね 投票 フォロー 保存 購入 削除 カート 赞 讚 关注 收藏 订阅 购买 删除 좋아요 투표 구독 삭제 👍 👎 ♥ ❤ ♡ ★ ☆ 👏`,
	privacy: consent.PrivacyWords,
	assent:  consent.AssentWords,
	retreat: `close back previous reject decline without necessary schließen zurück ablehnen notwendige fermer précédent refuser sans cerrar anterior rechazar
		fechar chiudi rifiuta sluiten weigeren закрыть назад 閉じる しない 关闭 不同意 닫기 × ✕ ✖ ‹ « ← ❮`,
})
