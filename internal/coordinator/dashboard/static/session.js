// Who is signed in. The token is kept by origin, which includes the port, so archived pages cannot reach it
// even from this host; a cookie would go to every port. It ends with the last tab, unless its owner asks to stay.

const tabs = new BroadcastChannel("session");
const keep = (storage, name, value) => (value ? storage.setItem(name, value) : storage.removeItem(name));

export const session = {
  get token() { return sessionStorage.getItem("token") ?? localStorage.getItem("token"); },

  // The tenant for whom the operator acts in this tab.
  get actingFor() { return sessionStorage.getItem("tenant"); },
  set actingFor(name) { keep(sessionStorage, "tenant", name); },

  begin(token, stay) {
    keep(stay ? localStorage : sessionStorage, "token", token);
    tabs.postMessage({ token });
  },
  end() {
    forget();
    tabs.postMessage("ended");
  },
};

function forget() {
  sessionStorage.clear();
  localStorage.removeItem("token");
}

tabs.onmessage = ({ data }) => {
  if (data === "anyone?") return session.token && tabs.postMessage({ token: session.token });
  if (data === "ended") forget();
  else if (!session.token) keep(sessionStorage, "token", data.token);
  dispatchEvent(new Event("session-changed"));
};
if (!session.token) tabs.postMessage("anyone?");
