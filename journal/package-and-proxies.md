# The package, proxies and private metrics

## The problem

An operator had to find a JDK 25, which Debian 12 lacks, and write her own alerts and proxy rules. `/metrics` was open to anyone, and shared
the members' port, so it would be shed with their handshakes just when it was needed. A sequencer that ran alone could not be scraped at all.

## The package

| for | option | verdict |
|---|---|---|
| Building | `jpackage` | It brings a launcher of its own, and ours chooses the JVM's options. `jlink` and `dpkg-deb` need one short script. |
| The same bytes twice | Expected, and false | `jlink` of JDK 25.0.3 writes one generated class in either of two orders: 2 of 12 runs gave the other. Without its `system-modules` plugin 16 of 16 agreed, but `-Xshare:dump` then failed, and quick restarts rest on class archives. So the check is that the package holds the archive's files. |
| Modules | What `jdeps` finds | It lists ten, and cannot see locales, character sets or what is reached by reflection. The package takes all of `java.se` and a few more. |
| Certificate authorities | Keep what `jlink` writes | It copied the build machine's list, which may hold that site's private authority, and would never be updated. |
| | Depend on `ca-certificates-java` or `p11-kit` | `dpkg -i` would fail on a machine that lacks them. |
| | Convert the system's PEM file at install, and at each `update-ca-certificates` | Chosen. |

## Proxies

Only TCP passes through: nodes and commands pin the node's own key, so nothing else may end TLS. That also settles buffering. The test sends a beat
only once the last has been heard, so a proxy that kept one back would stop it, with no timing involved.

A proxy connects from one address, and Linux gives that about 28,000 ports, which is fewer than the members that a server can hold. The recipes use four
loopback addresses. That number comes from the port range, and was not tried under such a load.

## Metrics

| option | verdict |
|---|---|
| A token on the public port | Scrapes would still be shed, and Prometheus would have to accept the node's certificate. |
| Answer only callers on loopback | Behind a proxy, everyone is on loopback. |
| A plain port of the operator's, on the JDK's own server | Chosen. It wraps the network, so no node's code knows of it. |

The test starts real nodes, casts a ballot, and looks for every metric and label value that the rules, the dashboard and the manual name. Grafana
itself was not at hand, so `promtool` checks the panels' queries and nothing has drawn them.
