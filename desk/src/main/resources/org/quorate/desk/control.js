// Keeps the control room's live parts fresh, and leaves its forms as she has filled them.
const EVERY = 1000;
const PATIENCE = 5000;

async function refresh() {
  const reply = await fetch(location.pathname + location.search, { signal: AbortSignal.timeout(PATIENCE) });
  const fresh = new DOMParser().parseFromString(await reply.text(), "text/html");
  for (const part of document.querySelectorAll("[data-live]")) {
    const next = fresh.getElementById(part.id);
    if (!next) throw new Error("the desk gave another page");
    // Drawing the same again would lose her selection, and a screen reader would repeat it.
    if (next.innerHTML !== part.innerHTML) part.replaceChildren(...next.childNodes);
  }
}

(async () => {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, EVERY));
    document.getElementById("lost").hidden = await refresh().then(() => true, () => false);
  }
})();
