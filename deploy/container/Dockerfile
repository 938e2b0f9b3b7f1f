# An image with the Debian package, which has its own Java runtime. In a checkout:
#   scripts/release && docker build --file deploy/container/Dockerfile --tag quorate dist
# It has been linted, and not built or run. docs/containers.md says how to use it.
FROM debian:13-slim

COPY quorate_*.deb /tmp/quorate.deb
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates /tmp/quorate.deb \
    && rm -rf /var/lib/apt/lists/* /tmp/quorate.deb \
    && groupadd --gid 10001 quorate \
    && useradd --uid 10001 --gid 10001 --no-log-init --home-dir /var/lib/quorate quorate \
    && install -d -o quorate -g quorate -m 700 /var/lib/quorate

USER 10001:10001
WORKDIR /var/lib/quorate
VOLUME /var/lib/quorate
# The class archive, which shortens restarts.
ENV CACHE_DIRECTORY=/var/lib/quorate/cache
# A node that is joining or catching up is not ready, and must not be restarted for that.
HEALTHCHECK NONE
ENTRYPOINT ["quorate"]
CMD ["--help"]
