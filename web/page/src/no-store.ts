// A service worker that adds `Cache-Control: no-store` to the site's pages. It keeps nothing.
interface FetchEvent extends Event {
  readonly request: Request;
  respondWith(response: Promise<Response>): void;
}

function unstored(page: Response): Response {
  if (page.status !== 200) return page;
  const headers = new Headers(page.headers);
  headers.set("cache-control", "no-store");
  return new Response(page.body, { headers });
}

addEventListener("fetch", (event) => {
  const asked = event as FetchEvent;
  if (asked.request.mode === "navigate") asked.respondWith(fetch(asked.request).then(unstored));
});
