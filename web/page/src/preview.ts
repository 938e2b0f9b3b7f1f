// The organiser's preview: the real views around an unsigned definition, with no client behind them.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { chosenLanguage } from "./device/language-choice.ts";
import { at, concat, header, Tag } from "./protocol/bytes.ts";
import { readManifest, SIGNATURE_BYTES } from "./protocol/manifest.ts";
import { BallotForm } from "./ui/ballot-form.ts";
import { codeView } from "./ui/code-view.ts";
import { actions, button, h, notice } from "./ui/dom.ts";
import { explained } from "./ui/explanations.ts";
import { Frame } from "./ui/frame.ts";
import { inHerLanguage } from "./ui/language.ts";
import type { Screen, View } from "./ui/screen.ts";
import { Site } from "./ui/site.ts";
import { t, useTexts } from "./ui/texts.ts";

const { draft = "", authorities, words = "" } = document.documentElement.dataset;
const { texts, explanations } = JSON.parse(words)[chosenLanguage()];
useTexts(texts);

const noSignatures = new Uint8Array(SIGNATURE_BYTES * Number(authorities));
const entry = concat(header(Tag.manifest), hexToBytes(draft).slice(2), noSignatures);
const manifest = inHerLanguage(readManifest(entry, bytesToHex(sha256(entry))));
const site = new Site({ ...manifest, idHex: "…" }, explanations, new Promise(() => {}));

function tour(screen: Screen, frame: Frame): void {
  const show = (view: View) =>
    screen.show({ ...view, body: [notice("warn", t("preview.text")), ...view.body] });
  const again = actions(button(t("receipt.finish"), () => location.reload()));
  const { sections, bands } = manifest.sections;
  const names = bands.map(({ section, weight }) =>
    h("option", {}, at(sections, section).name + (weight > 1 ? ` × ${weight}` : "")),
  );
  const band = h("select", { class: "field" }, ...names);
  const begin = () => {
    const form = new BallotForm(site, at(bands, band.selectedIndex), show, {
      member: 0,
      castLabel: () => t("review.cast"),
      nearEnd() {},
      review() {},
      check: (_, showMark) => showMark(new Uint8Array(32)),
      test: (showDisclosure) => showDisclosure(new Uint8Array(33)),
      cast: () => show({ title: "preview.title", step: "receipt", body: [again] }),
    });
    frame.onMove = (place) => form.arrive(place);
    form.delayed(undefined);
  };
  const above = [
    explained(site.explanations?.election),
    h("p", {}, site.hours()),
    bands.length > 1 && h("p", {}, h("label", { class: "label" }, t("preview.section"), band)),
  ];
  show(codeView(above, () => void begin()));
}

new Frame(site, { vote: tour }).mount("vote");
