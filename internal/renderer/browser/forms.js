// This runs in every frame before the page's own scripts. Chromium submits no form, so this says what one would have sent.
(tools) => {
  const { real } = tools;
  const { FormData, URLSearchParams } = window;
  let expected = false;
  let submitted;

  // take reports whether it has kept the form, which then goes no further.
  const take = (form, button) => {
    const setting = (name, ofButton) => (button?.hasAttribute("form" + name) ? button[ofButton] : real(form, name));
    const [action, method] = [setting("action", "formAction"), setting("method", "formMethod")];
    if (!expected || !/^http/.test(action) || method === "dialog") return false;
    const fields = [...new FormData(form, button)].map(([name, value]) => [name, typeof value === "string" ? value : ""]);
    [expected, submitted] = [false, { action, method, origin: location.origin, fields: String(new URLSearchParams(fields)) }];
    return true;
  };
  const onSubmit = (event) => event.defaultPrevented || (take(event.target, event.submitter) && event.preventDefault());
  HTMLFormElement.prototype.submit = new Proxy(HTMLFormElement.prototype.submit, {
    apply: (submit, self) => void (take(self, null) || Reflect.apply(submit, self, [])),
  });

  tools.expectForm = () => {
    [expected, submitted] = [true, undefined];
    removeEventListener("submit", onSubmit); // The page's own listeners come first.
    addEventListener("submit", onSubmit);
  };
  tools.takeForm = () => ((expected = false), submitted);
  // text has the links too, since the pages of a gallery differ in nothing else.
  tools.text = () => [real(document, "body")?.innerText, ...[...real(document, "links")].map((a) => a.href).filter((url) => /^http/.test(url))].join();
}
