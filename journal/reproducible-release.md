# The same archive from the same commit

Operators in different organisations should be able to compare what they run, and to rebuild it from the source.
`scripts/check-release` builds twice: once in the checkout, and once in a copy with other file times, another
umask, time zone and locale, and a space in its path.
`scripts/check-installs [GIT_URL]` holds the demo and the walk-through in a fresh clone, and in the release that the clone builds. It takes several minutes, so it is no part of `./quorate test`.

| what varied | what fixes it |
|---|---|
| Times inside jars | `project.build.outputTimestamp`. It is in the pom and not taken from git, so a copy without history builds the same. |
| Leftovers in `target/`, and the sources' modes | The release builds in a fresh copy of the sources, which costs one more build. |
| Order, owners, modes and times in tar; gzip's time | Their options. That needs GNU tar. |
| The page's bundle | It is committed, and a test rebuilds it with the locked esbuild. |
| `lib/classes.list` | It is committed too. |

The class list was the only real choice. Each build used to play a miniature election and record the classes that it loaded.
Threads load them in another order every time, and which paths run depends on races, so sorting would not be enough.

- **Make it at the first start.** That needs the lab, which an operator may delete, and runs an election on her machine.
- **List every class in the jars.** That is exact, but names none of the JDK's classes and none of the 1,700 lambdas. Not built.
- **Commit it.** Chosen. Builds also stop playing an election. The cost is a generated file of 0.7 MB that goes stale,
  so the release check plays the miniature and fails if the list lacks over a tenth of what it loads.

The committed list drops the JVM's constant pool indexes (about 4,000 lines), since any edit to a class changes them.
A stale name is harmless: the JVM skips it.

The libraries' list is written by hand and checked against the jars and the page's lock file. A generated one would have
needed a table of corrections anyway, since more than half of the jars name their licence only in a parent pom. The
check sees a new library or version, and not a changed licence.

Not tried: another JDK build, or another operating system.
