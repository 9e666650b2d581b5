# A node, a gateway or a relay in a container that holds nothing else. See docs/volunteers.md.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
# With a target named, the flag is kept away from the build's own macros, which cannot be static.
RUN target=$(rustc --print host-tuple) \
    && RUSTFLAGS="-C target-feature=+crt-static" CARGO_PROFILE_RELEASE_STRIP=true \
        cargo build --release --locked --package sectionstore --target "$target" \
    && install -D "target/$target/release/sectionstore" /image/sectionstore \
    && install -d -m 1777 /image/tmp \
    && install -d -m 700 -o 65532 -g 65532 /image/data

FROM scratch
COPY --from=build /image /
USER 65532:65532
VOLUME /data
WORKDIR /data
ENV SECTIONSTORE_MAP_DIR=/data/maps
EXPOSE 4919/udp
ENTRYPOINT ["/sectionstore"]
CMD ["node", "--dir", "/data/node", "--listen", "0.0.0.0:4919"]
