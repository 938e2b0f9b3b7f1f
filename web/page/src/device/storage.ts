/** The longest wait on storage, in milliseconds. Some browsers' IndexedDB never answers. */
const PATIENCE = 3000;

/** A browser may refuse any use of storage. */
export function permitted<T>(access: () => T): T | undefined {
  try {
    return access();
  } catch {
    return undefined;
  }
}

/** What storage answers, or undefined if it fails or is too slow. */
export function inTime<T>(answer: Promise<T>): Promise<T | undefined> {
  return new Promise((give) => {
    setTimeout(give, PATIENCE, undefined);
    answer.then(give, () => give(undefined));
  });
}

export const storageKey = (electionId: string, name: string) => `quorate/1/${electionId}/${name}`;
