# Leads on the voting page and on secrecy

Testers and reviewers, all models, left these without a reproduction.

| lead | how it ended |
|---|---|
| `check-device` fails an honest device on "y" for "yes" | True, by reading. The question is gone ([B1431](bugs/B1431.md)). |
| It fails one on a revoked code | Shown and fixed ([B1570](bugs/B1570.md)). |
| "Stay" at the prompt on leaving leaves a spinner | Shown and fixed ([B1571](bugs/B1571.md)). |
| The page with storage blocked | Tried in Chromium and Firefox, with all cookies blocked in their settings. She tested, cast, reloaded while the board was paused, and got her receipt, and the checker found her ballot. A scanned link went astray ([B1572](bugs/B1572.md)), and a tester found that a reload lost her ticket ([B1575](bugs/B1575.md)). Both are fixed. |
| Nothing checks the host's `no-store` | The page and the monitor now do ([B1573](bugs/B1573.md)). |
| The checker's storage keeps a disclosure that her tab never collects | It does, but encrypted under a key that is never stored ([B984](bugs/B984.md)). `profiles.test.ts` finds the link in both browsers' files, and neither the key nor the answers. |
| `/count` gives one ballot's mask to whoever has the authority's TLS key alone | No leak. That key is stored only in the file that has the mask seed, which gives the same masks directly. `SocketsTest.aServerCountsOnlyForItsOwnAuthority` shows that other keys are refused. An erased file keeps the TLS key, but on real processes `authority erase --force` refused while that node ran. |
| The stand-ins' walk may be unable to leave the real papers | The walk is gone. [Stand-ins](withheld-paper-figures.md) now depend on public figures alone. |
