// Makes docs/images/voting.png from a real election: `npm run picture`.
import { answer, cast, heading, launch, newDevice, PHONE, press } from "./browser.ts";
import { Cluster } from "./cluster.ts";
import { ROOT } from "./programs.ts";

const cluster = new Cluster();
await cluster.setUp({
  title: "Annual general meeting",
  questions: [
    "Adopt the directors' report and the accounts for the past year?",
    "Pay members a dividend of 2% on their purchases?",
    "Reappoint the auditors for another year?",
  ],
  members: 10,
  authorities: 7,
});
try {
  await cluster.start(...cluster.addresses.keys());
  const browser = await launch(cluster.certificateHash);
  const desktop = await newDevice(browser, { viewport: { width: 860, height: 940 } });
  await desktop.goto(`${cluster.site}#${cluster.codes[0]}`);
  await answer(desktop, (q) => q !== 1);
  await press(desktop, "Change my answers");
  await heading(desktop, "Your ballot");
  const phone = await newDevice(browser, { ...PHONE, viewport: { width: 375, height: 940 } });
  await phone.goto(`${cluster.site}#${cluster.codes[1]}`);
  await answer(phone, () => true);
  await cast(phone);

  const shots = [await desktop.screenshot(), await phone.screenshot()];
  const sheet = await newDevice(browser, { viewport: { width: 1311, height: 990 } });
  await sheet.setContent(
    `<body style="margin:24px;display:flex;gap:24px">${shots
      .map(
        (shot) =>
          `<img style="border:1px solid #bbb;border-radius:12px" src="data:image/png;base64,${shot.toString("base64")}">`,
      )
      .join("")}`,
  );
  await sheet.screenshot({ path: `${ROOT}docs/images/voting.png` });
  await browser.close();
} finally {
  await cluster.close();
}
