// Stands in the HTML itself, so that her language's words are fetched beside the page's script and
// not after it. The page works without it, one round trip slower.
import { wordFiles } from "./device/language-choice.ts";

for (const href of wordFiles()) {
  const link = { rel: "preload", as: "fetch", crossOrigin: "anonymous", href };
  document.head.append(Object.assign(document.createElement("link"), link));
}
