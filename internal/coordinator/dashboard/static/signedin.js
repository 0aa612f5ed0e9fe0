// The page /sign-in/TENANT. It begins a sign-in at that tenant's provider, which then answers to this page.

import { h, render } from "./dom.js";
import { copyField, form } from "./forms.js";
import { session } from "./session.js";
import { beginSignIn, endToken, finishSignIn, takeAttempt } from "./signin.js";

const tenant = decodeURIComponent(location.pathname.split("/")[2]);
const answer = location.search && location.href;
const attempt = answer && takeAttempt();
history.replaceState(null, "", location.pathname); // The history is no place for the answer's code.

const show = (...children) => render(document.getElementById("main"), h("div", { class: "card sign-in" }, h("h1", {}, `Sign in to ${tenant}`), children));
const offer = (label) => form(() => beginSignIn(tenant), h("button", { class: "primary" }, label));

if (attempt) {
  show(h("p", {}, "One moment…"));
  finishSignIn(attempt, answer).then(({ token }) => {
    const last = session.token;
    session.begin(token, false);
    session.providerKnowsLastUser = false;
    if (last) endToken(last).catch(() => {}); // A pasted token is refused, and stays.
    location.replace("/");
  }, ({ message }) => show(h("p", { class: "notice", role: "alert" }, message.replace(/^./, (c) => c.toUpperCase())), offer("Try again")));
} else if (answer) {
  show(
    h("p", {}, "This tab has not begun a sign-in. If you have just run “fairshare login” yourself, paste this answer there."),
    copyField("Answer", answer, "Give it to nobody else. Whoever has sent you here could sign in as you with it."),
    offer("Sign in here instead"));
} else {
  show(offer("Continue with your institution’s account"));
}
