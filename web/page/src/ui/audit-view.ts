import { MIRROR } from "../client/network.ts";
import { h, hint } from "./dom.ts";
import type { Site } from "./site.ts";
import { isolated, t } from "./texts.ts";

const commands = (...lines: string[]) =>
  h("pre", { lang: "en", dir: "ltr" }, h("code", {}, lines.join("\n")));

/** Where the record is, and how each verifier checks it. It is folded, since members need none of it. */
export function auditPart(site: Site): HTMLElement {
  const part = h("details", {}, h("summary", {}, t("audit.title")));
  const draw = async () => {
    const address = new URL(".", location.href).href;
    const copy = await (await site.client).mirroredEnding().catch(() => undefined);
    const hasCopy = copy?.count.result !== undefined;
    const id = `--id ${site.manifest.idHex}`;
    const source = hasCopy ? `${address}${MIRROR}/` : `${address} --replicas`;
    const head = h("p", {}, h("a", { href: `${MIRROR}/checkpoint` }, t("audit.head")));
    part.append(
      hint(t("status.auditors", { address: isolated(address) })),
      ...(hasCopy ? [head] : []),
      commands(`quorate mirror ${source} --out record ${id}`, `quorate audit record ${id}`),
      hint(t("audit.second")),
    );
  };
  part.addEventListener("toggle", draw, { once: true });
  return part;
}
