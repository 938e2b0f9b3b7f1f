// Tells a browser that is too old so. It is a script of its own, since the others may not even parse.
import { isTooOld } from "./device/browser.ts";

function tell(text: string): void {
  const heading = document.getElementById("loading");
  if (heading === null) return;
  heading.textContent = text;
  document.documentElement.className = "too-old";
}

if (isTooOld()) {
  tell(TOO_OLD);
  const request = new XMLHttpRequest();
  request.open("GET", "texts.json");
  request.onload = () => tell(JSON.parse(request.responseText)["error.old"] || TOO_OLD);
  request.send();
}

/** The English of "error.old", which the bundler fills in. */
declare const TOO_OLD: string;
