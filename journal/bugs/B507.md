# B507: A tab goes on showing her answers after she has cast in another

State: fixed

- **Found by:** a model, testing release 0.5.0.
- **How it showed:** She reviewed in one tab, and cast and pressed Finish in another. The first showed her answers as "not cast yet" to the next person.
- **Cause:** Tabs shared storage, but read it only when a code was given and when Cast was pressed.
- **Fix:** A tab announces a finished ballot, and Finish or Leave, on a `BroadcastChannel`. Others of that roll index drop their answers and follow the ballot, or hide theirs. A tab that is shown again also reads storage. See [what she is told](../what-she-is-told.md).
- **Test:** Four tests of `tabs.test.ts` failed before, in Chromium.
- **Left:** A tab that misses the message of Leave is hidden only by the limit of 15 idle minutes.
