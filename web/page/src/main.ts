// Starts whichever page this is. The page's own HTML pins the election id.
import { peekLink } from "./device/address.ts";
import { isTooOld, ownAddress } from "./device/browser.ts";
import { mayBeCached, reloadIfReplaced } from "./device/fresh-page.ts";
import { wordFiles } from "./device/language-choice.ts";
import { TabMemory } from "./device/tab-memory.ts";
import { reloadUnlessUnstored } from "./device/unstored-page.ts";
import { startClient } from "./device/worker-link.ts";
import { readManifest } from "./protocol/manifest.ts";
import { CheckerPage } from "./ui/checker-page.ts";
import { askBeforeLeaving } from "./ui/dom.ts";
import { Frame, type PageName, type Starters } from "./ui/frame.ts";
import { inHerLanguage } from "./ui/language.ts";
import { receiptPage } from "./ui/receipt-page.ts";
import { Screen } from "./ui/screen.ts";
import { Site } from "./ui/site.ts";
import { statusPage } from "./ui/status-page.ts";
import { t, useTexts } from "./ui/texts.ts";
import { VotePage } from "./ui/vote-page.ts";

/** With no options, so that it meets the HTML's preload. */
async function ownFile(address: string): Promise<Response> {
  const response = await fetch(address);
  if (!response.ok) throw new Error(`${address}: HTTP ${response.status}`);
  return response;
}

const fetchWords = (tag?: string) =>
  Promise.all(wordFiles(tag).map(async (address) => (await ownFile(address)).json()));

async function start(): Promise<void> {
  const { page = "vote", election = "", relay } = document.documentElement.dataset;
  if (mayBeCached()) void reloadIfReplaced(peekLink());
  const tab = new TabMemory(election);
  const unstored = reloadUnlessUnstored();
  const prefix = relay || "https://";
  const bytes = ownFile(ownAddress("manifest")).then(
    async (file) => new Uint8Array(await file.arrayBuffer()),
  );
  const client = startClient(bytes, election, prefix);
  client.catch(() => {}); // It is awaited below.
  const [texts, explanations] = await fetchWords();
  await unstored;
  useTexts(texts);
  const signed = readManifest(await bytes, election);
  const site = new Site(inHerLanguage(signed), explanations, client);
  const translate = async (tag: string) => {
    const [texts, explanations] = await fetchWords(tag);
    return () => {
      useTexts(texts);
      site.manifest = inHerLanguage(signed);
      site.explanations = explanations;
      site.drawLines();
    };
  };
  const reported = (screen: Screen) => (error: unknown) => {
    console.error(error);
    screen.showFailure("error.load");
  };
  const members: Starters = {
    vote: (screen, frame) => new VotePage(site, screen, frame, tab).start(),
    receipt: (screen) => receiptPage(site, screen),
    status: (screen) => statusPage(site, screen).catch(reported(screen)),
  };
  const checker: Starters = { checker: (screen) => new CheckerPage(site, screen, tab).start() };
  const frame = page === "checker" ? new Frame(site, checker) : new Frame(site, members, translate);
  frame.mount(page as PageName);
  askBeforeLeaving(() => site.isNeeded);
  site.outbox.resume().catch(console.error);
  await client;
}

/** Without the right manifest, signed by all, there is no page. */
function fail(error: unknown): void {
  console.error(error);
  const screen = new Screen(() => "Quorate");
  document.documentElement.lang = t("lang");
  document.body.replaceChildren(screen.element);
  // By name, since the worker's errors lose their class on the way.
  screen.showFailure((error as Error).name === "Invalid" ? "error.id" : "error.load");
}

if (!isTooOld()) start().catch(fail);
