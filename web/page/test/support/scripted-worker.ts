// Stands in for worker.js, so that a test can reach every view with no nodes. The test evaluates
// `observer`, `finish` and `ending` in the worker.
import { expose, proxy } from "comlink";
import type { Client } from "../../src/client/client.ts";
import type { Ending } from "../../src/client/result.ts";

const count = { result: undefined, agreeing: 0, answered: true, excluded: [], waitingFor: [] };
const script = Object.assign(globalThis, { ending: { close: "open", count } as Ending });

/** Settles with what the test gives to `finish`. */
const finished = <T>() => new Promise<T>((finish) => Object.assign(script, { finish }));

const client: Partial<Client> = {
  attend(_member, _kept, observer) {
    Object.assign(script, { observer });
    observer.delayed(undefined);
    observer.checked?.("yes");
  },
  make: finished,
  tryNow() {},
  checkNow() {},
  nearEnd() {},
  beforeSleep() {},
  review() {},
  cast() {},
  post: finished,
  findInMirror: async () => undefined,
  knowsNotices: () => false,
  showsFork: async () => false,
  hours: async () => ({ deadline: 0, seemsClosed: false, isAgreed: false }),
  deadline: async () => 0,
  ending: async () => script.ending,
  mirroredEnding: async () => script.ending,
  nodes: async () => ({
    authorities: ["opened", "partly", "starting"],
    replicas: ["up", "cut-off", "faulty", "down"],
    canCast: false,
    turnout: { ballots: 1_234_567, members: 4_200_000, confirmed: false },
    time: undefined,
  }),
};

expose(() => proxy(client));
