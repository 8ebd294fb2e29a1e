# From the repository's root: docker build -f deploy/Dockerfile -t halyard .

FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN rustup component add llvm-tools && deploy/build-binary

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install -y --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --system --uid 991 --create-home --home-dir /var/lib/halyard halyard \
    && install -d -o halyard -m 700 /var/lib/halyard-media
COPY --from=build /src/target/dist/halyard /usr/bin/halyard
USER halyard
VOLUME /var/lib/halyard /var/lib/halyard-media
EXPOSE 7400 8008 9400
ENTRYPOINT ["halyard"]
CMD ["node", "--config", "/etc/halyard/halyard.toml"]
