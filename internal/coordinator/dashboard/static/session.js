// Who is signed in. The token is kept by origin, which includes the port, so archived pages cannot reach it
// even from this host; a cookie would go to every port. It ends with the last tab, unless its owner asks to stay.
//
// A browser has one user at a time. A tab that shows another site, or is closed and restored, hears no message. So each
// sign-in and sign-out begins a new generation, which all tabs can read, and what a tab has kept counts only in its own.

const tabs = new BroadcastChannel("session");
const keep = (storage, name, value) => (value ? storage.setItem(name, value) : storage.removeItem(name));
const generation = () => localStorage.getItem("generation");

// own returns the tab's storage, without anything of an earlier generation.
function own() {
  if (sessionStorage.getItem("generation") !== generation()) {
    sessionStorage.clear();
    keep(sessionStorage, "generation", generation());
  }
  return sessionStorage;
}

export const session = {
  get token() { return own().getItem("token") ?? localStorage.getItem("token"); },

  // The tenant for whom the operator acts in this tab.
  get actingFor() { return own().getItem("tenant"); },
  set actingFor(name) { keep(own(), "tenant", name); },

  // Someone has signed out here, whom their provider may still take for this browser's user.
  get providerKnowsLastUser() { return localStorage.getItem("left") !== null; },
  set providerKnowsLastUser(knows) { keep(localStorage, "left", knows); },

  begin(token, stay) {
    this.end();
    keep(stay ? localStorage : own(), "token", token);
    offer();
  },
  end() {
    localStorage.removeItem("token");
    localStorage.setItem("generation", crypto.getRandomValues(new Uint32Array(2)).join("-"));
    own();
  },
};

const offer = () => tabs.postMessage({ token: session.token, of: generation() });

// catchUp is for a tab that may have missed something. A message can overtake its generation, so a tab asks whenever that changes.
function catchUp() {
  if (session.token) offer();
  else tabs.postMessage("anyone?");
  dispatchEvent(new Event("session-changed"));
}

tabs.onmessage = ({ data }) => {
  if (data === "anyone?") return session.token && offer();
  if (data.token && data.of === generation() && !session.token) own().setItem("token", data.token);
  dispatchEvent(new Event("session-changed"));
};
addEventListener("storage", catchUp);
addEventListener("pageshow", catchUp);
catchUp();
