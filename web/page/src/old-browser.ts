// Tells a browser that is too old so. It is a script of its own, since the others may not even parse.
import { isTooOld } from "./device/browser.ts";
import { wordFiles } from "./device/language-choice.ts";

function tell(text: string): void {
  const heading = document.getElementById("loading");
  if (heading === null) return;
  heading.textContent = text;
  document.documentElement.className = "too-old";
}

if (isTooOld()) {
  tell(LAST_RESORT["error.old"]);
  const request = new XMLHttpRequest();
  request.open("GET", wordFiles()[0]);
  request.onload = () => tell(JSON.parse(request.responseText)["error.old"]);
  request.send();
}

/** The English of a few texts, which the bundler fills in. */
declare const LAST_RESORT: { "error.old": string };
